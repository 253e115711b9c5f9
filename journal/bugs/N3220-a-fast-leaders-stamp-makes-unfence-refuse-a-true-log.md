# N3220. A fast leader's stamp makes `unfence` refuse a true log

**Open,** in the product. No fix has been tried.

**Found** by the simulator: `unidose-lab sim --seed 74678960906245`. a0470668 fails at the same moment, in the same words. It has not been shown on real processes.

**Shows** as a refusal of a whole log with right times: "its line is dated over a day before it was sent". Three replicas' clocks were 91 hours fast as one call was sent, and that was the newest call to its system that the restored disks had.
Nothing is lost or doubled. By reading, `--despite` with the call's id goes on rightly, but the refusal tells the operator to correct times that are true.

**Cause** `latestKnownAt`, in `internal/ops/recovery`, measures a system's clock against the call's `SentUS`, which is by the leader's own clock and not the cell's time. Here that is 91h21m32.7s after the line, which is just the replicas' error. The same call's `AnsweredUS` is 20 ms after the line, so the record itself shows that its first stamp is wrong.
By reading, an error of under a day gives no refusal. It is taken for the system's lag, so that system's lines are dated too late by as much.

**Fix to try** Go by the earlier of `SentUS` and `AnsweredUS`, which ends this seed. A clock that is wrong for the whole call needs the cell's time too, such as the record's `admitted_at` and its end.
