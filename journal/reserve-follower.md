# A follower in reserve

## The problem

At 3,000 orders/s the nodes took 0.68 of 15bb5326's CPU, against a target of 0.6. Nearly all of that is for each entry, and all five replicas paid it, though a commit and a call each need three.

## What was chosen

A busy leader sends one follower its entries only every 10 ms. That one rule thins out its appends, syncs, acknowledgments, commit notices, jobs and votes together, and the shims' wake-ups with them.
It only delays messages, so it can't touch a promise.
