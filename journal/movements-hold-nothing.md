# A movement holds up nobody

The engine has two ways out of a long wait. It fails the task, or it holds back releases by credit. A movement can't fail and has already happened, so neither applies. Yet it queued as an order does (B144, B145, B146).

## The rule

Once a fact has let go of its claims, it holds up nobody.

- Its calls join no lane, and `total` neither orders them nor waits for its end.
- It waits for any system on disk, as deferred bills do.
- It waits for another fact's lookup only after `Commit`.

A checkpoint stores no lanes, since they are planned again on load. So the movements of a format 13 checkpoint leave theirs as they are loaded.
We guessed that nothing need be converted, and a0470668's packed disks refused to open: the engine demands that no task can go on as it is loaded. So the conversion halts a cell that has a fact in flight, and its first entry wakes them all.

## What else was weighed

| Option | Why not |
| --- | --- |
| Count the lane as unsure while its first task waits on a doubt | It stops the unregistered doses, by stopping another bin for good. |
| Ask the formulary again | A second call is allowed only with `repeatable`. |
| Keep waiting movements in memory, and leave them out of the forecast | They fill the cell in about an hour at 30 controlled movements a second. When the register returns they are the oldest tasks, and orders wait behind all of them. |
| Ignore `InOrder` for facts | It would silently reorder the calls of a library's user who asked for an order. The pharmacy just names no lane. |
| A second parked queue for each hospital | Moves, restores, lists and exports all know one. |

## What parking them would have broken

**Bills behind entries.** A hospital has one queue, which waited until all of its systems were ready. One parked entry would have held back every deferred bill until the register returned.
Now the queue notes the last place that owes each system. While a ready system is owed, it goes round, and a task that needs one which is away is parked again. That costs up to 2,000 steps a second, and ends with the last such bill.

**Doubts at a hung register.** Parked movements always have a call to probe with, and without `settle` each lost probe needs a person: one for each `timing.call`. So facts' probes are spaced as deferred bills' are, up to 64 s.
That gap first applied to the whole instance, which would have kept controlled orders waiting for a minute after the register's return. `TakesNoFact` applies it to facts alone.

## The checkers

`audit` no longer asks for a movement's line in position order, and still checks that each bin's entries count 1, 2, 3.
The serial run can't put a fact's call at its place, since it does not know which calls share a bin. It judges the other calls by the replies that the log would have had without the facts' calls, so two orders that swap are still caught.
The simulator's check of bad replies no longer excuses a task that waits in a fact's lane, or behind a fact that waits for a lookup.

## Cost

A register's entries are no longer in position order where movements are among them. An order pays for three more tests of a flag.
