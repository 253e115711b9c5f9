# N965. A log whose clock was fast made `reconcile` raise false incidents

**Found** by an independent model's second test of the operator's tools.

**Showed.** A cabinet's log was over an hour ahead, as in a wrong time zone. Each order that had just expired became an `unexplained` incident with an extra dose.

**Cause.** A line with no record was taken for recent by its own time.

**Fix.** The command measures the log's lead on the last call that a cell has had answered, and takes that off. It believes no more lead than a time zone could give, so one wild line can hide at most the oldest day.

**Cost.** The log is read a third time if it has a line that may be unexplained. A log with no call that a cell still knows shows no lead.

**Test.** `TestALogInTheWrongZoneRaisesNoIncidentForAnExpiredOrder`, which failed before.

**Reviewed** by a second model, by reading. Any line with that call's id counts, so a late second performance of it passes for a lead. That is the wild line above: it hides unexplained lines only from the oldest part of the retention, and for no longer than it was late.
