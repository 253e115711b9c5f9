# N159. A broken extra field in the cabinet's line hid that a bill was owed

**Showed.** In a review of [N144](N144-old-order-needs-a-log-it-never-owed.md). A forgotten order's release was logged with `"weight":NaN`, and billing's log lacked the file that had its bill.
`unfence` took the logs for whole, so the order would be billed again. That was so if the log began too late, which N144 had brought about, and also if a file was missing between two others.

**Cause.** The task goes by the abridged reply, which is plain. `Recovery.Owes` was shown the whole one, could not parse it, and so denied every call.

**Fix.** It is shown the reply that the task will go by (`operator/owed.go`).

**Test.** `TestAnOldOrderIsNotBilledAgainBecauseItsReleaseHasABrokenExtraField`.

**Cost.** None.

**Reviewed.** A second model put four broken extra fields in the cabinet's line, and then in the formulary's: `NaN`, a name given twice, 9,000 bytes, and a byte that is not UTF-8. Each time the late log was refused. No test was replaced.
