# N150. One patient's flood of one drug, and then of another that interacts, outlasted the deadline

**Showed** on review of [N113](N113-interacting-drugs-at-empty-bins.md), in a test. The bins were empty, and an outage of just under half the deadline followed. Of 131 orders that were admitted, 48 failed as `deadline`.

**Cause.** Only the order that waited for another drug counted toward that drug's limit. So 64 orders of the second drug could queue behind 64 of the first.

**Fix.** Both ends of such a wait count (`noteWaitAcross` in `internal/core/engine/claims.go`). While some of a patient's orders still await the formulary, the longest queue for
any other drug counts too, since they may join it (`isFullFor`). With only the first change, 7 orders still failed.

**Test.** `TestOnePatientsFloodOfOneDrugAndThenOfAnotherThatInteractsFailsNoOrderThoughAnOutageFollows`.

**Cost.** While some 64 orders of one patient wait for one drug, that patient's orders for other drugs are admitted one at a time, and the rest get 429 `lane_full`. This needs format 10.

**Reviewed.** A second model played 400 random floods of one patient at empty bins, with two to six drugs whose interactions need not be mutual, under both orderings, each followed by an outage of just under half the deadline.
No order failed. Without the fix some did in 164 of the floods. The limit is not looked at until a patient has 64 orders in flight. No test was replaced.
