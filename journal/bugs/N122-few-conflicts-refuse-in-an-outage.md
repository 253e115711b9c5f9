# N122. Under `total`, a few conflicts got ordinary traffic refused in an outage

**Showed.** In a test of [O12](O12-total-admits-too-many.md)'s fix, with real processes. At 300 ordinary orders a second, billing was away for 10 s. There were 2,110 answers of 429, though the backlog cleared in a second.

**Cause.** Orders that have yet to read are expected to conflict as recent ones did. They were counted by their planned calls, but the cabinet's call stays planned while its order waits in
the line. So the whole backlog counted as unread, and each conflict in it counted many times.

**Fix.** The calls that are made within a round are left out of that count (`isLineTooLong` in `internal/core/engine/round.go`).

**Test.** `TestUnderTotalOrderingAFewConflictsGetNoOrderRefusedInAnOutage`, which admitted 1,197 of 3,300 orders without the fix. The run above then met no 429, and no order failed.

**Cost.** None.

**Reviewed.** A second model read the change and found no fault in it, but played no case of their own.

A third model played two applications whose every call is made while they hold a value, at 200 tasks a second under `total`, with and without a stall of 14 s. One read its history before its first call, and one after.
With no conflicts nothing was refused. With conflicts in every four tasks the excess got 429. No task failed.
