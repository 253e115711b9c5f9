# The operator's tools and instances

Once the engine had instances, every tool still went by the system's name. Read as it stood, `reconcile --system cabinet/west --void-absent`
would have voided east's listed doubts for being absent from west's log. Nothing here was timed: the choices rest on counts and on the tests named below.

## Whose word settles a call

- *A filter in the command* leaves scripts and the console free to make the same mistake.
- *An optional `instance` on a resolution* is unsafe by default: a script that was written for one cabinet leaves it out.
- *The instance in a call's id* would need no field, but it lengthens every call, and a log still could not say whose absence it proves.
- **Chosen: the engine compares the resolution's instance with the call's, and empty means the unnamed one.** A deployment with one of each sees no change.

Evidence is treated unevenly on purpose. Another instance's "void" is ignored, since it never had the call. Its "performed" is still weighed, since a dose left some drawer.
A log is called wrong only if it has another's calls and none of its own. Refusing any stray line would shut out a gateway that keeps one log for two instances.

## Unfence

A survey for each instance would read all the cell's records 6,100 times. So a page of attempts has all of a system's instances, and their logs share one index.
What belongs to a machine stays by instance: its clock's lag, where its log begins, the seams of its files and its bins' counts. With a shared lag, one slow clock would have redated every hospital's doses.
The shared index can't see that two files were swapped, so each instance's newest known call must be in its own log. A blank cell knows no call, and gets no such check.

The first plan was to refuse until `systems --apply` had been run. But that act drops an instance that only the backup has, if the backup never called it, and its log would then not be asked for.
Now `unfence` takes the union, demands its logs, and assigns it while the cell is fenced. The price is that a stale file reverts a reassignment, as it would with `systems --apply`.

## Metrics

A row has seven series or more, so 6,100 cabinets made over 42,000 on each replica. Listing the instances that have calls out would still reach that number over a day.
Only those in trouble get a row, and the rest share `SYSTEM/*`. A dead shim puts them all in trouble, hence the cap of 100, beyond which the sum itself raises the alert.
The name is in the label `system`, because Prometheus takes `instance` for itself and the alerts already print `system`. An instance that is merely slow is named by `status` alone.

## The audit

It has only the file as it is at the end. Excusing a foreign call that precedes the hospital's first call to its own instance would need no flag, but would pass a run in which every call went astray.
So it is strict, and is told who was reassigned. `bench` kept only one log for each system, and now reads them all.

The tests are `AFindingAtOneInstance`, `ALogVoidsOnly`, `OnlyInstancesInTrouble`, and on real cells `OnlyItsOwnCabinetsLog` and `GetsBackAReassignment`.
The simulator's restores give each instance its own log, but do not reassign in the lost time.
