# A restore that lacks one log

## The problem

With 6,100 cabinets, one missing action log kept every hospital of a restored cell fenced. The cabinet most likely to lack its log is one that the same disaster has taken.

## The rule

**A hospital is replayed from all of its logs at once, or not at all.** One that may have called the missing instance *waits*: for it the replay simply stays open.
Its route leads to each system's `nobody`, which never has an epoch, so no call of it can be bound, whatever else is wrong.

## Options

| Way | Verdict |
| --- | --- |
| Fence the whole cell again for the late log | The least code. But a fence puts every call that is out in doubt and fails every waiting order, so the late log would need a restart of all 6,100 systems and all their logs again. |
| Replay what the other logs have now, and the rest later | A bill with no release before it is just what a replay must refuse, and a release that comes after its bill would need a second kind of replay. |
| Treat the hospital as moved away and back | It discards the backup's pending orders, with their cancellations and senders, and changes every replayed order's count of moves. |
| Shelve its orders on disk | Nothing of it is then in flight, but lanes can't be held from the disk, so a later order could pass an earlier one whose reply can't be read. |
| **Keep its orders in memory, on a route to nobody** | Chosen. The late replay is the same code as the first, with another scope. |

## Each case

- **Who waits.** Whoever has the instance in the backup, in any directory that the cell has had under this fence, in the configuration, or in a neighbour's list.
  The cell keeps what an act takes from an instance while it is fenced, since a run that dies has already replaced the backup's directory. An instance that serves the rest makes the set infinite, so sets can be complements.
- **What no one can know.** A hospital that went to the instance and left again within the lost time is in none of those. Any bill or entry of it from there refuses the run, as a call without the one before it.
  A free, uncontrolled dose leaves no such sign. To make every hospital wait that has a formulary line with no release would stop nearly all, since each rejection looks so.
  So the operator attests it, or gives `--also-waits`. The horizon still keeps a resend from leaving, and the late log is reconciled, so such a dose then counts. A retired instance with no known hospital is refused.
- **Its other logs** are read in the first run, for their other hospitals, and again in the late one. The command notes their paths, and checks the files afresh.
- **The mark** is wanted for as long as anyone waits, since the instance may have been down for the whole fence.
- **Moves.** It can't leave or arrive, and its cell's rest can't leave, which would take along a hospital of which the backup has nothing. So `retire` is refused. `balance` sees no load of it.
- **Cancellations and prescriptions.** It takes none while it waits, so its lost time ends with the cell's, and an order that is dated later is served once the wait is over.
  Until then its rules still see the lost time of before, as they do in any replay.
- **Positions.** Its replayed orders take their logged positions, which the first replay passed over, and the count of moves from before the jump. A rebuilt rejection takes the one that its override skipped for it: see [N2740](bugs/N2740-rebuilt-rejection-shares-a-position.md).
- **A run that dies.** Whoever it left out waits in the next run too, if only until that run's own late replay: see [N2850](bugs/N2850-interrupted-without-moves-doses.md).
- **Expiry** goes on, as under a long fence. A forgotten order that owes a bill and has outlived retention refuses the late run until `--whole-since`.
- **A second restore.** The wait is in the state, so a backup has it. Such a hospital has two lost times, so the cell's replay passes over it, and a late run from the earlier fence follows at once.
  A late run names its wait's mark, so it can never lift a fence that was raised meanwhile.
- **Total ordering** is refused: a bill that the hospital owes would come after later positions in billing's log.

## Measured

One cell with 6,100 cabinets, on real processes on a starved machine, lost every disk of its replicas and shims with 6,100 orders after its backup. `unfence --without` took 80 s and replayed 6,099.
The one hospital got 503 while 1,492 orders of the others were served. The late run, given only that log, took 13 s, and the order had its position again. The audit of all 7,810 orders was clean.

## An independent test

An independent model played five restores on real processes, with two cells and four cabinets, and 2,100 to 4,000 orders each through JSON, HL7 and FHIR. Overrides, prescriptions, movements and resends went on throughout.
They lacked one log, two, or that of the cabinet for the rest. Leaders died between the runs and during the late one. Hospitals moved in the lost time and during the wait, and twice the cell was restored again from a backup of the wait.
Of 6,199 releases none was doubled, lost, unbilled, uncounted or over a limit, and each kept its position. The only incidents were those of movements from a lost time. Reading found [N2850](bugs/N2850-interrupted-without-moves-doses.md).

Total ordering stays refused. Besides the bill, its orders end in turn, so one that waits in memory would hold up every other hospital's.

## Wrong guesses

- I first gave late orders new positions and let them show their old ones, as those of a hospital that returns do. The simulator objected in 17 of 100 runs, and it was simpler to be exact.
- I took the end of the lost time to be the whole cell's. But the rules go by it, so a late replay saw every prescription as held, where the first replay does not.

## Not done

A log that is lost for good has no short way out: an empty file needs `--despite` for each call that the cell remembers.
