# N1622. `unfence` refused a mirror of whole logs

**Fixed. Found** by an independent model's test of the operator's tools, on real processes. It came with the fix of [N886](N886-stale-logs-pass-with-no-shim.md).

**Showed.** The operator brought a mirror of the logs up to date after the loss, with `cp -pu`. The register had had no call since the backup, so its copy was left alone. With no shim left, `unfence` refused it as early, and to copy again changed nothing.

**Cause.** An early copy was suspect whether or not it could lack anything.

**Fix.** Each order calls the formulary first. If that log goes on into the lost time, it shows every order that can have called another instance. An early copy then passes, unless one of those may have, or the cell has an unfinished order of one of its hospitals (`excuseIdleCopies`).
This lets an earlier call's log speak for a later one's. What [failed twice](N883-idle-cabinets-whole-log-is-refused.md#letting-the-other-logs-speak-failed-twice) was the reverse. The refusal now also says to delete the copy first.

**Cost.** None.

**Test.** `TestAMirrorsOldCopyPassesIfNoOrderCanHaveCalledItsInstanceSince`. The tester's script passes too.

**Still open.** If no order came in the lost time, the mirror has the bytes and dates of copies that were made with the backup, and those must be refused. So must an old copy of an instance that an order may have called.

**Closed.** No date is read any more. [The mark](../horizon.md#the-mark) changes each log, so a mirror fetches it again. Without `settle` an unchanged copy passes.
