# N3024. A callee's unexplained task passes for a reply

**Found** by an independent test of the work that followed a0470668.

**Showed** after a callee's restore. A purchase was rejected as unpaid, though its card was charged.

**Cause** Every final state but `failed` was a reply, and only a failed task's incidents were looked at.

**Fix** The call stays in doubt if the task is `unexplained`, has an override, or has an incident that goes against its record. An incident or an override that comes after the reply still does not reach the caller.

**Test** `TestOnlyARecordThatItsServiceStillBelievesAnswersACall`.
