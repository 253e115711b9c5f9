# Landing format 14

This is where the project stands after the first part of a round of fixes that began at a0470668, and what is left.

## What was mended

| Cause | Its cure | Bugs |
| --- | --- | --- |
| Who holds a name was rumour | [Holders only go forward](holders.md) | B175 to B182, B212 |
| A change had no one place in the serial order | [It comes after every position given](one-place-for-each-change.md) | B134 to B143, K1, B224, B225, B232, N3000, N3001 |
| A movement waited where only an order may | [It holds no lane](movements-hold-nothing.md) | B144 to B147, B216, B217, N2834, K22 |
| Nothing decided what a number names | [One command resolves it](what-a-number-names.md) | B148 to B155, B191, K4, K13, N3022, N3026, N3028 |
| Notices had a weaker reader | [One path](one-reader.md), and [visits](visits.md) | B156 to B174, B213 to B215, K5, N3023 |
| A restored cell guessed | [A replay stores what a log shows](replay-guesses-nothing.md) | B183 to B189, B218, K3, K8, K28, N885, N2080, N2815, N3041, N3042 |
| Unsafe defaults, and what `forward` told | Each bug's file, and [telling an incident](telling-an-incident.md) | K2, K6, K7, N981, B190, B192 to B202, B222, B226, B229, B233, B234, N3020 to N3027, N3040, N3043 |

The [known issues](../docs/known-issues.md) have what is open, with the rest of some of those. Cause 7, that clients can grow what the loop scans, has only its first patch.

## Format 14

The step from 13 rewrites no record, and the library stays at 3, since the number of the peers' protocol already keeps old builds out. A fenced disk of format 13 converts too.
a0470668's disks and backups were packed before any change, with prescriptions, links, a discharge, five kinds of waiting movement, doubts and incidents. A second archive has a spare that holds a name.
The stop was not timed with 14 million orders. Its work is that of [the last conversion](format-13.md).

## The independent tests

Three tested a0470668: [the core](fifth-test-of-the-core.md), [the clients and connectors](fifth-test-of-the-clients-and-connectors.md) and [the operator's tools](fifth-test-of-the-operators-tools.md). They found 17 bugs.
Four then tested the cures: [links and movements](test-of-the-cures-of-links-and-movements.md), [spares](test-of-the-cure-of-spares.md), [numbers and notices](test-of-the-cures-of-numbers-and-notices.md), and [restores and `forward`](test-of-the-cures-of-restores-and-forward.md).
They found 37, of which about half were made by the cures. A [review of the changed checks](review-of-changed-checks.md) found three that had become weaker, and one lost record.
An eighth [tested the last fixes](test-of-the-last-fixes-of-format-14.md), and found N3260 to N3262. They are open, and a fix made N3260.

## What it cost

`unidose-lab bench capacity --rate 3000 --skew 1` ran three times on each build by turns, on a quiet machine of 32 cores. No difference shows.

| Build | Added wait, p99 | CPU-s for 1,000 orders |
| --- | --- | --- |
| a0470668 | 18.1 ms (16.0 to 19.5) | 1.28 (1.22 to 1.36) |
| 32c87f8e | 17.0 ms (16.0 to 18.0) | 1.28 (1.24 to 1.37) |

Those are plain orders. Prescriptions, movements, the other doors and the highest rate were not timed.

## What we learned

- **Every cure bred bugs, and its own tests and seeds had passed them.** The worst were a checkpoint that could not be loaded ([N3064](bugs/N3064-checkpoint-with-a-held-movement-cant-be-loaded.md)), a record that a move dropped (N3162), and a null date that was read as a death (N3081).
  Half an hour of an independent test found each. The fixes of those finds have had far less testing.
- **The simulator restores an engine only when a replica restarts.** A window of half a second between two wakes escaped a thousand seeds. A random test on `enginetest`, which restores before every entry, failed in 10 runs of 24.
- **The outsider earned its place twice.** It caught a CA for a message with a refused order, and a search that the trail counted twice. Both came from fixes, and the product's own tests had been changed to agree.
- **A checker that asks the rules can go blind when they change.** The serial check asked how long a prescription is kept by sending an empty change. Once that was refused, it let any prescription vanish. Only its own test of a broken run noticed.
- **N3042's recount of old doses had five bugs of its own,** and two are open. It works from the logs by task, where it should keep a tally by course.
- The new sweeps with visits and shared numbers failed about one seed in 300 at first. Sweep them for longer.
- **The step of the race detector is the only one that runs all of `e2e`.** It first ran on the merged code at the very end, and a test of routes failed. Mending that changed the draw. Run it an hour earlier.
- The simulator's step takes over 170 CPU-minutes, and keeps only about 13 cores busy. Its sweeps fail in its first third, so a run of that third shows which seeds a draw will need.
- One seed's bug was mended twice at once (N3120). Say which seeds are taken.
- Go's build cache grew by 3 GB a minute under eight builders. Deleting what had not been read for some minutes kept the disk alive, and `-trimpath` let the checkouts share the rest.

## What is left

- The wrong answers in the known issues, N3071, N3260 and N3060 first. Their files say what to try.
- The bugs at the limits: B203 to B211, B219 to B221, B227, B228, B230, B231, K9 and K12.
- Sixteen open bugs, marked † there, have no reproduction. The contradictions in the manual, and the loosened checks K31 to K43, were not looked at.
- Four seeds are open: N3102, N3220, N3310 and N3311.
- The stays model ran 531 stays on real processes, of the 5,000 that are asked for. A storm under `total` left seven untraced complaints, of `other_dose` where the model expects `unknown_dose`. Another slowed tenfold after a crash of all five, perhaps in its driver.
- By reading only, a discharge can get 200 while an order still releases its dose. It takes a link, terms moved to the other id, an unlink and that id's discharge, all while the order waits.
- The audit does not demand that a link's answer names its position.
- The product grew, where this round should leave it smaller. The engine's own package is within its old limits.
