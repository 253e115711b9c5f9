# A test of the last fixes

All runs used real processes of b95ed854, one cell at a time, on a busy machine. So times are rough.

## Found

1. **N883's last form still lets doses leave twice** (2 of 2). Ten orders wait for a cabinet with no `settle`, and another order is billed meanwhile. Billing goes away, and the ten doses leave. The site is lost with the shims' disks, and the copy of that cabinet's log is empty. `unfence` takes it, and five resends leave again. 0506c236 refuses the logs, and so does the control. By reading, billing's log need only go on after the formulary's line, though the release may come much later. The known issue allows four doses after the last bill, not ten.
2. **An early cancellation gets AE `other_order`, yet stops its order** (N1307, 2 of 2). CPOE has the order `|F`. THEATRE cancels `B|F` for that patient, and then sends it. It is stopped, though its sender was told that the cancellation was refused. 0506c236 answers AA, and so does the control. With no cancellation it is dispensed.

## What held

- **N800.** 38 cases of 16 orders ran on each of b95ed854 and 0506c236, over `lines`, `http` and `mllp`. Requests or replies were lost for 2.5 s, and `settle` took up to 2 s. No dose left twice. Times were mostly alike or shorter, but see the leads.
- **N883.** The script that broke its first form passes, in all three variants.
- **N1420.** Its first script passes: 66 orders, and no 429.
- **N962.** Both mappings went into the bundles of those shims' hosts only, and no secret did. Both shims refused alike lookups, also with a header that differs only in its name's case. They did not refuse distinct paths or header values.

## Leads

The first three are from a script that prints outcomes and gives no verdict.

- **Doubts did not clear at an `http` cabinet that answers `settle` in 0.5 s, one at a time.** Six or seven of 16 orders were still in doubt after 45 and 60 s, and 144 to 225 questions. That was 2 of 2 on each build. At 0.25 s all cleared. Repeats and quizzes probably keep its queue longer than `timing.call`. It may break P23. It became [N1540](bugs/N1540-repeats-swamp-a-slow-settle.md).
- At 0.35 s the new build asked 117 questions and failed three orders. 0506c236 asked 75 and failed none. That is one run each, so a cost of N800 is not shown.
- **A cabinet that serves one connection, and keeps it, got no question in 45 to 60 s** after such a loss. About half of the orders stayed in doubt, and the rest failed. That was 10 of 10 cases, and 9 of 10 on 0506c236. The shim seems to keep the old socket open while it needs a new one. The manual does ask for 16 more connections. A cabinet whose newest connection ends the last recovers. It became [N1541](bugs/N1541-kept-connection-blocks-its-questions.md).
- `unidose bundle` exits 0 for mappings that the shims then refuse.
- Different `User-Agent` headers are enough to set two alike lookups apart.

## The changed tests, by reading

All four are right.

- **`serial` (N750).** The 45 s is P93's own figure, and a test pins 45.001 s as too long. No dose may end early, one choice of doses must explain an order's whole answer, and a stay's older doses end first. It could not be tighter on that side without objecting to what is promised. It does not remember from one order to the next that a dose has ended, which P93 does not demand. Under a short window it now catches late ageing only beyond 45 s.
- **`trail` (N1461).** The allowance is narrow: one old build, from half a second before its stop until it has ended. Surplus reads and placings are checked as before. It also excuses a conversion that loses just those reads, which can't be told apart. The first failure's cause is inferred, as its record says.
- **survivor_test.go** only points addresses at its own listener. No assertion changed.
- **TestUnfenceNamesTheTokenThatCameWithTheBackup** only awaits the fence. It still demands the same refusal.

## Not checked

N1107, N1421 and N1347 to N1349 were read, with no flaw seen, but not run. N800 was not run over `rest`, which has no `settle`. No roll from 6b4191c7 was made, and no commit after b95ed854 was tried.
