# N3060. A restore across the upgrade tells releases again under other ids

**Promise.** The contract's §5: "A move or a restore may repeat one, always under the same `id`." `docs/integration/events.md` tells readers to drop repeats by `id`.

**How it shows.** A cell of a0470668 is backed up, and upgraded by one clean stop. It releases doses, and a reader takes their events. Its disks are lost before its next backup.
After `restore` and `unfence`, each dose since the upgrade has a second `released` event with a new id. `forward` pushes it as a second dispense.

- With no usable backup (`--blank`) it is the other way round: each release from **before** the upgrade that the logs bring back gets a new id. That risk lasts for a whole retention after the upgrade, and covers all of those days' doses.
- With a backup from after the upgrade (`--control`) every id is kept.

The journal's entry for K7 admits the first form. The manual, the runbook for upgrades and the changelog admit neither.

**a0470668** does not have it: its ids depend on nothing that a restore can lose.

**Cause.** `events/use.go` chooses between the two kinds of id by `PlainEventsThroughMs`. `migrate/from13_events.go` sets that to "until the cell serves" for a backup of format 13, and a blank cell has zero. Neither knows when the lost cell was converted.

**Fix to try.** Let the logs say it, since they are all that survives: mark the calls of format 14 in their ids (as a rules' version is), and give a task a use only if the call that names it has the mark. Movements can keep the present rule.
Or else let `unfence` take the time of the upgrade. At the least, add "take a backup" as the last step in `docs/operating/upgrades.md`, and name both exceptions in the guarantees and `events.md`.

**Open.** An independent test of K7's fix found it. That fix stays, since K7 took only plain use, and this takes the loss of a whole cell soon after one upgrade, with no later backup.
Nothing has been built. These were weighed:

- A mark in every call's id changes what outside systems and their logs' readers see, for good.
- A jump of the positions at the conversion, to a fixed large number, would mark the calls with no change of form. A blank cell must then learn from its folder whether it was ever converted. This is the one to try.
- A flag for `unfence` is a word that an operator can get wrong.
