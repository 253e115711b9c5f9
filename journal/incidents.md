# Incidents, whole logs, and who may report a call

Three bugs had one cause: the cell held evidence that it had been told something false, and dropped it. They are in
[bugs](bugs.md).

## Where an incident is kept

| Option | For | Against |
| --- | --- | --- |
| In the order's record | It moves and expires with the order. | A final record never changes. |
| As a record of its own, in a slot | The same. | Every reader of slots must learn to skip it, and an open one would expire. |
| A list in the engine's saved state (chosen) | Listing and counting read no disk. | It is written twice a second, so it must stay small. |

No proof may be dropped, and yet the list must be bounded. So at 2,048 open incidents the cell halts, and makes no more
calls that could need one. Evidence from a person is declined at half that, so that one hospital's pharmacist can't halt the
cell with made-up lines. An incident takes about 400 bytes.

Closed incidents were at first bounded by dropping the oldest, which let one hospital delete another's. Dropping only the fullest
hospital's would still let a pharmacist bury their own. So none is dropped now, and evidence is declined beyond a hospital's share.
Closed incidents that came from replies have no bound but retention: each took a fault and a person's closure.

To judge a late reply the cell needs the attempt, which is in the record. Only an attempt that ended on somebody's word adds
an entry there. Every order pays for two small things: the shim's name in each reply in the log, and the epoch's number in
each call of its record.

## What is a contradiction

The rules name the fields that say what happened. A wrong `remaining` counts, though no dose depends on it, because the
register is told that figure. A formulary call that was voided and yet performed does not, because it changed nothing.

At first a malformed reply was compared like any other. The simulator then had one with `remaining` at -1 contradict a
resolution that was right. Such a reply now shows only that the call was performed.

A dose that a record shows is never taken off the chart. To count one too many can only reject an order, which a person sees.
Orders that had passed the limit but not reached the cabinet check it again. Without that, an extra dose would not have
counted against the very orders that were queued behind the doubt.

## After a move

A shim reports to the cell that made the call, and no cell reports to another. To hold a move until no reply can come
would take ten minutes, and a shim's journal has no limit at all. To leave it to `reconcile` would leave the dose uncounted
until somebody ran it. So the old cell keeps the incident, and asks the shim each second to report the reply to the new cell
too. A first design had the shim confirm this, so that the old cell could drop its copy. But between hand-over and receipt each
cell names the other as the owner, and both could have dropped it. It stays open in both, and one command closes both.

## Whether a log is whole

"It must have every answered call" refuses every honest log, because orders go on while the operator works. The file's
modification time says when it was copied, and not when it was read. What is left is order in time, as the cell knows it:
the log was read after the list was taken, after each call that it has was sent, and after the restart, which ends every
epoch from before it. So `doubts` now says when it made its list, and a record keeps each call's epoch.

We considered refusing a log while the listed calls' epoch is still open, as a sign of no restart. An idle connection can
outlive its system for minutes, so that would refuse honest logs. To demand a line from after the restart would close the
remaining gap, but a quiet ward has none.

`reconcile` keeps 8 bytes for each line, and reads the log a second time only for the few calls that are disputed.
A million lines take 1.8 s, without the cell. With real processes on a busy machine, a log and a cell of 150,000 orders took
0.8 s. At that rate, which we have not measured at scale, a week's 14 million would take 75 s.

## Who may report a call

A name is not enough for an epoch, since a thief has the name. Nor is the owner's number, which every shim is told. The number
is now the hash of a secret that the holder shows only to replicas. Replies go by name, because one from a journal outlives
its epoch.

Voids that the holder proves, by never having forwarded the call, are not counted. Voids from `settle` are. This is how often
one call met them under honest faults, in 1,000 seeds of the simulator:

| Void of the same call | Times |
| --- | --: |
| First | 931 |
| Second | 12 |
| Third | 0 |

The fifth stops the call, and the simulator fails any honest run in which that happens. A stopped call is simply in doubt, so
`resolve` and `reconcile` end it, and no new command was needed.
