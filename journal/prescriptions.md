# Prescriptions

## The problem

Of 75,604 real orders (the eICU demo), 58% are scheduled or as needed. Sent dose by dose as plain orders, nothing spaced them, and a correct course at the daily limit
had 29 of 200 doses rejected. An order needed something standing to be checked against, which a client can change, hold and stop.

The library had only values that tasks write. A stop asks for what no task can do: it must be stored at once, even behind an order in doubt, cancel the orders ahead of it, and say when the last call is back.

## What a change is

None of these was built but the last, so they have reasons and no numbers.

| Option | Why not |
| --- | --- |
| A change is a task with no calls | It would get a position, a record and a move for nothing. But it waits its turn in the lane, so behind a call in doubt a stop ends `blocked`, and a full lane gives it 429. Its records would be in every list of orders. |
| A stop is a cancellation of a parent's id, as for HL7's courses | That lasts one retention and not 366 days, can't be undone as a hold must, and files a name's entry for each dose. |
| A command that overwrites a plain value | A task whose call is out has read the old value, and would store it back with its count. |
| The same, and the waiting tasks read again | Order 2 could go by the new terms though order 3 had been acknowledged before they were sent. No serial order gives that. |
| **A docket: one value with two parts, each with one kind of writer** | Chosen. |

A `Revise` command changes the terms between two positions. Tasks change only the tally, in their lane.

- A task may take its position long before it reads: always under total ordering, and when a move places it. So a docket keeps the former terms for the positions that hold it. A field in the task would have made every order larger.
- Reading the terms waits for nobody. With one read for both parts, a new order under a held prescription would have waited behind a call in doubt, and ended `blocked` and not `not_prescribed`.
- A 202 needs no state of its own. It is "stopped, and some task in the lane can no longer fail".
- One key for both parts makes one read, one lane and one expiry, so the count can't be lost apart from its terms.

## Retention

Records expire in the order that they were written. Dockets can't, so the table has an index by time, and the state only its first. A tick reads nothing until that is due, and deletes at most 32.
A sweep round all dockets would have cost every tick, with nothing to expire.

A stop is kept until a retention after the latest `end` that the prescription has had, and not just after the stop. Otherwise a queue that resends the terms 8 days later starts the course again, with a count of zero.

## Moves and restores

A move's sweep may pass a docket that is then revised. A task's change goes again with its record, and a revision has none. So during a move it files a name's entry that claims the docket.

After a restore nothing is rewritten. The rules are told the end of the lost time, which already moves with a hospital, and take any prescription whose last word is older for held.
That covers those that the backup lacks, and 2 million cost no more than one.

## What it costs

One cell on a quiet 32-core machine, 12 s a run, three runs, before the speed work and before the change below. The mix is `load --prescribed 0.6 --prescriptions 2000000`.

| Added wait at p99, ms | 3,000 a second | 20,000 a second |
| --- | --- | --- |
| Plain, before prescriptions (39064ba5) | 18.1 to 18.4 | 41 to 49 |
| Plain, after | 17.2 to 20.5 | 37 to 49 |
| The mix | 17.7 to 18.8 | 185, 5,245 and 8,594 |

That run has a flaw. Storing at 20,000 a second overloaded the cell, so only 887,303 prescriptions were stored, and 26% to 59% of the mix's orders were rejected, which is cheaper.
Even so the mix did not hold 20,000 a second. **The goal of 85% of the plain capacity was missed.**

A profile of one engine and its store, with a million prescriptions, showed why. The figures are CPU time on a busy machine, for each order of the mix.

| | On the engine's loop, µs | In the process, µs |
| --- | --- | --- |
| Plain orders | 29 to 31 | 36 to 44 |
| The mix, with each key read ahead into Pebble's cache | 54 to 56 | 82 to 83 |
| The mix, with the value handed over (`store/warm.go`) | 41 to 44 | 74 to 75 |

The wrong guess was that a cached key is cheap. The engine's own `Get` cost as much as the cold one before it, about 30 µs, in the search of the memtables and of each level.
The cell has not been measured since. Left to try: decode the terms once and not in each pass, and keep dockets in the archive, whose index is a hash.
A `Revise` takes 15 µs of the loop.

## Do the checkers bite?

Each fault was planted in turn, and played on 60 fresh seeds.

| Fault | Seeds that failed |
| --- | --- |
| A hold cancels no waiting order | 2 |
| A task goes by the newest terms, and not those at its position | 5 |
| 200 while a call is out | 6 |
| Not held after a restore | 3 |
| An override of `interaction` does not last | 4 |

## Smaller choices

- `too_soon` needs more than the last dose's time, since an order that is slow at the formulary can be overtaken. A course keeps its last 4, and all within 2 minutes, up to 256. Before the oldest that it keeps, it rejects.
- An override of `interaction` lasts for the drug in the rejection's note, which is what the pharmacist saw. The drug that the check names when the override runs can be another.
- The shorter look-back is applied in the engine's read, which a task keeps. A filter in the rules would give another total if the window were changed before a parked order resumed.
- `max_doses: 0` is refused. Read as "no limit", it would mean the opposite of what it says.
- The simulator has a second workload. Mixing prescriptions into the first would have changed what each kept seed plays.
