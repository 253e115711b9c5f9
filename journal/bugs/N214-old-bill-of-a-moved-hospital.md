# N214. `unfence` dropped an old owed bill in silence if its hospital had moved

**Showed.** On real processes. Billing was away for longer than retention, and a hospital moved with a deferred order. Its new cell was restored from before the move.
`unfence` exited 0 with no `--whole-since`, and the order was gone and never billed.

**Found by** the model that tested the operator's tools.

**Cause.** There were two.

- The old cell keeps a copy of a parked order that has left, in case the new one loses it. That copy's retention ran from the order's admission, so a quiet cell dropped it at once. A busy one kept it only because older slots expire first.
- The sign of [N109](N109-old-bill-is-dropped-in-silence.md) looked only at calls whose ids name the fenced cell. An order that came with a move keeps the ids that its first cell gave it.

**Fix.** The copy is kept for a retention from the hand-over (see [N234](N234-stale-copy-is-billed-again.md)), so the order is copied again and billed with no flag. For a backup that is older still, the sign now looks at other cells' calls for the fenced cell's hospitals too,
and at all its own for a hospital that has ever left it. With `--whole-since`, such an order that owes a call comes back though the cell remembers its position, at the next free one, so [N28](N28-expired-order-replayed.md) holds.

**Test.** `mover/old_bill_test.go`. The testing model's script passes.

**Cost.** A task and a trace each have a new field. For a hospital that has moved, a position does not show whether the fenced cell saw that order end, so an old one that a person billed by hand raises the sign falsely, and `--despite billing:old` passes over it.
Logs that reach far back take longer to read for a hospital that has moved.

**Reviewed.** A second model saw both tests fail without the fix, and played the first case again. An order whose copy had expired too, and one that had moved away and back, each gave the sign, and were billed once with `--whole-since`.
The fix as it first stood made a new bug, shown twice on real processes and not by the build before it. A restored cell dated its copy by the restore, so the copy outlived the true record of an order that had been billed since the backup.
When the new cell was restored in its turn, with a billing log that reached back only as far as retention, that order was billed again with no sign.
