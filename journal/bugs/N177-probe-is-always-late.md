# N177. Over slow links, every probe of the cabinet was too late to leave

**Showed.** In `bad-table` at fb4d109, with the seed 370427 and on starved cores, no call reached the healthy cabinet for 55 s, while the formulary was called nearly all along. 850 orders failed as `cabinet_unavailable`.

It was then reproduced on a quiet machine, with 50 orders a second and a deadline of 10 s. The cabinet was away for about 14 s, and no call was out when it went.

| links | the first call after it was back |
| --- | --- |
| not slowed | 0.04 s |
| 20 ms | 1.0 s and 2.5 s, in two runs |
| 50 ms, 100 ms | None in the 25 s until the links were mended, and then at once. About 1,700 orders failed as `cabinet_unavailable` in each run. |

The simulator then showed the same of the register and the formulary, with one bin, one patient or many, and under `total`.

**Cause.** On probation the oldest order that waits makes the next call (`runWoken` in internal/core/engine/engine.go). Once the probation has outlasted the deadline, and while orders keep coming,
that one is always just before its deadline. Its call reaches the shim too late and is handed back (`takeBackLate`), and the turn goes to the next oldest, which has no more time. So the cabinet is never asked, and the probation never ends.
With a call in doubt at the cabinet, it did end: `settle` has no deadline. The formulary's probe did leave, but its order had failed before the reply came, and that reply was ignored.

**Fix.** When a probe is handed back at its deadline, the next must have twice as much time left, and 200 ms more, up to a quarter of the deadline ([N190](N190-probe-needs-more-than-a-quarter.md) has since changed both). An order whose turn comes with less fails there and then, as `SYSTEM_unavailable`.
To pass it over would not do, since under `total`, or for one bin or patient, the others wait behind it. And the reply to a harmless call that was dropped ends its system's probation. See `engine/lateprobe.go`.

**Test.** `TestASystemThatReturnsOverSlowLinksIsUsedWhileOrdersKeepComing` fails in each of its cases without the fix, and `lateprobe_test.go` has the engine's steps.
`outsider/run slow-return` breaks `bystander` at fb4d109, with the seed 370427. With links of 1 ms it holds.

**Cost.** Once an outage has outlasted the deadline, an order may fail a little before its own: by a few round trips, and since N190 by at most half of it. Each system's health has one more field, so the format is 11.

**Reviewed.** A second model played `slow-return` with the seed 370427, which held, and saw a test fail without each of the fix's five parts. No test was replaced. The documents did not say that an order can fail early, and now do.
About 50 cases were played in the simulator, each under one seed and audited: systems with neither `settle` nor `ordered`, hung ones, two away, billing not deferred, 250 orders a second, syncs of up to 200 ms, links of up to 1.2 s,
and replicas that restart throughout. An outage of two fifths of the deadline failed no order. Six sets of rules, with a payment's calls or with calls side by side, ended in the same state with a restart at each step as with none.
Over links of 0.7 s the cabinet was still never used: see [N190](N190-probe-needs-more-than-a-quarter.md).

With no probation, one patient, or one bin of a cabinet without `ordered`, that gets more orders than it can serve also has calls bound just before their deadline. Over links of 100 ms, with a deadline of 10 s
and six times what it could serve, such a bin fell from 1.5 doses a second to 0.3. It stopped in none of those cases, and the orders that failed had waited out their deadline, so this was left as it is.
