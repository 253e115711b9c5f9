# A checkpoint needs three replicas, as an answer does

**Problem.** A snapshot is a copy of a disk, and its taker then counts as one of three. So a wrong leader that nobody had yet outvoted could give its state to two peers, and be the majority
([N2120](bugs/N2120-snapshot-makes-a-third.md), [D3](bugs/D3-diverged-leader.md)). The simulator showed it at once: stall the engines of two sound followers for two seconds, crash them, and start the two that were away.

**Rule.** A replica writes a checkpoint only once three have decided it alike. So whatever is copied is confirmed, and its taker decides all that follows for itself.

We had thought this impossible, since a cell with two disks and a blank one has confirmed nothing since it started. But the disks need not hold anything that was not confirmed before.
A replica that goes wrong and crashes now also comes back sound.

## Options

| Way | Result |
| --- | --- |
| A peer confirms only entries after its snapshot ([N2140](bugs/N2140-snapshot-confirms-what-it-copied.md)) | It delays a wrong answer by one entry, and does nothing for calls. The test above breaks it. |
| Write as before, and send only what is confirmed | The last replica that is up to date may have written over its last confirmed checkpoint. With two down, it could then feed nobody. Not built. |
| Copies count as one with their source | The same stop, and every vote must carry its state's origin to the shims. Not built. |
| **Write only what is confirmed** | No new message. A write waits for at most a heartbeat in a healthy cell. |

## When a replica can't wait

It writes an unconfirmed checkpoint, and marks it so, in three cases:

- Its unwritten checkpoints fill their memory, as in a long catch-up, or after four minutes of a halt.
- It has stalled with a full log.
- Its cell is being stopped, and has stalled or is halted as `diverged`. A mended build must not have to replay the old one's entries.

The mark goes with the next confirmation. Until then the disk is copied only if

- a second replica has the same digest, so that a cell with two down still serves; or
- all four peers are heard, none objects, and three are beyond the reach of the log. This is the runbook's recovery from one disk.

**What is left.** One wrong replica never becomes three while two other logs survive. Two that are wrong alike can, but only from such a marked checkpoint.
No rule can end that and keep a cell serving with two down: the only three that are up may be those two and one that lacks the entries.
The price is one rare wait. If a leader has a marked checkpoint that no peer shares, and needs a snapshot for its third replica, the cell waits for a fourth to return.

A replica keeps one more saved engine in memory while its peers are over a second behind. One that catches up writes no checkpoint until it reaches its peers' digests, or its memory is full. Neither cost was measured.

## Tests

`sim/copied_test.go` has the wrong leader, and three cells that must feed a replica while two are down. Every seed checks that an unmarked checkpoint was decided by three. Two planted bugs hold the rule and the mark.

| Replaced | Why | Now |
| --- | --- | --- |
| `TestAnOutvotedReplicaThatRestartsBeforeItsNextCheckpointIsStillOutvoted` | It needed the wrong state on the disk after a crash. | `TestAnOutvotedReplicaThatCrashesComesBackWithoutItsMistake` has the same faults, and wants all five right and serving. |
| The restart in `TestAnOutvotedReplicaSendsNoSnapshotWhileThoseWhoOutvotedItAreSilent` | The same. | It is a clean stop, which does write the wrong state. The demands are unchanged. |

On real processes, `TestAReplicaThatDecidesOtherwiseTellsNoClient` now asks a wrong replica through HL7, FHIR, the export, the doses and a cancellation too. None answered. With the gate taken out, all eleven requests got its wrong answer.
