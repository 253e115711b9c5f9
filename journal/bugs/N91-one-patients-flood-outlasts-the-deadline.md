# N91. One patient's flood at empty bins waited out its deadline

**Showed.** In the simulator, with systems that take 0.2 s and a shim that was away for 5 s. One patient had 50 orders a second for a drug that was out of stock, and 129 failed as `deadline`.

**Cause.** Orders for one patient and drug go one at a time, and 256 could wait so. The daily limit usually rejects most of them at once, but not if no dose ever leaves. In another
application, any key that is held during a call does the same.

**Fix.** At most 64 tasks may claim a value with the same tag, as in any other lane that goes one at a time (`engine/admit.go`). Further ones get 429 `lane_full`.

**Test.** `TestOnePatientsFloodAtEmptyBinsFailsNoOrderThoughAnOutageFollows` and `TestOnePatientsOrdersForManyDrugsAreNotRefusedAsIfTheyWaitedForEachOther`.

**Cost.** An order that still awaits the formulary counts whatever its drug. So over 64 orders at once for one patient meet 429, where it took over 256.

**Reviewed.** A second model played the flood with drugs that interact, and found [N113](N113-interacting-drugs-at-empty-bins.md).
