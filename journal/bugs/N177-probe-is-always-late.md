# N177. Over slow links, every probe of the cabinet was too late to leave

**Showed.** In `bad-table` at fb4d109, with the seed 370427 and on starved cores, no call reached the healthy cabinet for 55 s, while the formulary was called nearly all along. 850 orders failed as `cabinet_unavailable`.

It was then reproduced on a quiet machine, with 50 orders a second and a deadline of 10 s. The cabinet was away for about 14 s, and no call was out when it went.

| links | the first call after it was back |
| --- | --- |
| not slowed | 0.04 s |
| 20 ms | 1.0 s and 2.5 s, in two runs |
| 50 ms, 100 ms | None in the 25 s until the links were mended, and then at once. About 1,700 orders failed as `cabinet_unavailable` in each run. |

**Cause.** This is read from the code, and fits those runs. On probation the oldest order that waits makes the next call (`runWoken` in internal/core/engine/engine.go). Once the probation has outlasted the deadline, and while orders keep coming,
that one is always just before its deadline. Its call reaches the shim too late and is handed back (`takeBackLate`), and the turn goes to the next oldest, which has no more time. So the cabinet is never asked, and the probation never ends.
With a call in doubt at the cabinet, it did end: `settle` has no deadline.

**Test.** `outsider/run slow-return` breaks `bystander` at fb4d109, with the seed 370427. With links of 1 ms it holds.
