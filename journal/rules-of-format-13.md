# The rules of format 13, together

ecc3a521 had 51 open bugs, about 20 of them wrong answers. Most came from mechanisms that guess. Each was replaced by a rule, which has its own file. This one has what they cost together, and what we got wrong.

## What they cost

ecc3a521 and 61e171b0 ran in turn, three times each, on a 32-core machine that ran nothing else. TLS and fsync were on, each run had a fresh seed, and every audit was clean.
The command is `unidose-lab bench ROW --brief --skew 1`. CPU is that row's `CPU-s/1000`.

| Row | Figure | ecc3a521 | 61e171b0 |
| --- | --- | --- | --- |
| `capacity --rate 3000 --duration 15s` | added p99, ms | 22.5, 17.1, 17.8 | 17.6, 17.8, 17.4 |
| | CPU for an order, µs | 1,360, 1,370, 1,420 | 1,370, 1,390, 1,370 |
| `kill-zone --cabinets 140 --duration 60s` | added p99.9, ms | 44, 54, 135 | 54, 51, 52 |
| `capacity --rate 20000 --duration 10s` | added p99, ms | 68, 40, 39 | 40, 65, 39 |
| | CPU for an order, µs | 340, 330, 340 | 340, 350, 340 |

No difference is outside the old build's range, but for about 1% of CPU at 20,000. We had expected the confirmation's crossing to show. The rules were not timed one by one on a quiet machine, and nothing was run above 20,000.
`reconcile` takes 2.6 times the CPU that it did, since it now [reads each line again](what-a-line-says.md).

## Wrong guesses

- **That the product would shrink.** The plans counted about 1,500 lines out for the mechanisms that went, and those did go. But the gate, the dating, the horizon, the marks, `store`, the check before an upgrade, courses and the guards are all new code.
  The product grew by about 3,000 lines, 650 of them from the engine's split. The operator's search of logs was to shrink by 1,400 lines, and was left.
- **That a rule which is true by construction needs little testing.** The independent tests found wrong answers in five of the eight parts, among them doubled doses (N2040, N2041) and a `store` that no shim ever asked a stand-in for (N2062).
  The rules were sound. Each fault was at a seam: a renewed socket, a lookup that shares its call's id, a converted cancellation.
- **That a failing check was the check's fault.** Twice a check was loosened after a seed failed, and both times the product was wrong (N2080, [N2140](bugs/N2140-snapshot-confirms-what-it-copied.md)). A review put both checks back.
- **That tests of old libraries were all marked.** One test of memory ran at library 0 only because its entry named no version, and had a deadline that later libraries refuse.

## What is still wrong

- Over `http`, an address that alternates between two databases from one socket to the next can still double a dose ([N2041](bugs/N2041-renewed-socket-leads-to-a-spare.md)).
- After the loss of every disk, a stale log of a system without `settle` can leave a dose uncounted, repeat a bill or fail a released order ([N2080](bugs/N2080-stale-log-fails-a-released-order.md)). So can a false `--lost-at`, which can also double a dose.
- [N530](bugs/N530-kept-order-takes-a-free-position.md)'s proof covers only a rebuilt record's `moves`. Its other two parts have fixes that were not built.
- `outsider/run other-rules`, which CI does not play, broke twice at a load of 200 to 300, and was not traced to its end. The disk that it keeps stopped as diverged, after the lead had moved to a miscounting replica. That was later found to be right ([N2280](bugs/N2280-kept-disk-is-outvoted.md)).

## CI

- Its draw is a hash of the committed Go files, passed in `ONCE_DRAW`. The test kit keeps hashing the files on disk, since its users need no git.
- A package's timeout can't catch a hang early, as the simulator's tests rightly take a quarter of an hour. So `.ci/watchdog` waits for signs of life, and the sweeps log every 100 seeds.
- Confirmed answers hide the planted bug "a suspect's acknowledgments count" from most runs. Its hunt took over 2,800 CPU-seconds, so a scenario now catches it, in a second.
  "A copy resumes from a slot of a lost history" is caught only at seed 7,844 of 10,000, and [now has a scenario too](bugs/N2282-killed-mover-goes-on.md).
- The browser's test of an order behind a doubt failed on the new rules, and rightly: a hung cabinet now passes no challenge, so the order's first wait is for the cabinet. The test checks that cause, and that the doubt lists the order.
  No browser test now sees the words "behind order X, which had a call in doubt". An independent review found the test weaker for that. `TestAPharmacistSeesWhichDoubtHoldsUpAnOrderInChromium` has since restored both assertions, with a cabinet which loses one reply. It found the scenario above as strict.
- Fifteen checkouts that share one Go build cache filled 59 GB in half an hour, and tests then failed for want of room. With eight test runs at once, the load was 200 to 350 and the whole simulator could not finish.

## The engine's split

Twelve packages were lifted out, and `credit`, `recipient`, `identity` and `horizon` came with their rules. Three files now change a call's binding, and a test holds that.
Instances, proof and admission's forecasts are still in the engine's own package, `ages` and `transfer` still hold the whole saved state, and restores have no package among the operator's tools.

## What each run of CI found

| Commit | Passed | Failed | Mended by |
| --- | --- | --- | --- |
| 61e171b0 | Lint, models, the simulator with all its seeds and planted bugs, and the quick tests. Beside it, interop. | One test under `race`: a shim counted its challenge as a call. Beside it, one test in the browser. | 400c9580 |
| 400c9580 | Lint, models and the other simulations. Beside it, `outsider`, `controllers`, `portable` and `release`. | The fresh seeds 94730977966977 and 219186015846962: a spare passed a quiz by voiding it, and a dose left twice (N2141). | 74527db0, which keeps both seeds |

a76a6ccb also has the fix of N2041, in the HTTP connector, which came after those runs. `.ci/run simulator` passed on it, so its draw of seeds is good until a Go file changes. No other step has run on it.

## What went wrong

- The first whole run began 105 minutes in. Until then, eight test runs at once kept the load at 200 to 350, and the simulator never finished. A whole run takes 27 minutes only on a quiet machine.
- A one-line fix (N2062) turned `store` on for every test of real processes, after the one full run of `e2e`. That broke the count above.
- CI stops at its first failing phase, and the tests of real processes come last. So a plain, repeatable failure there showed 38 minutes into the run. Play `race` and `browser` by themselves before a whole run.
- The fix of that count was in Go, so it drew new seeds. They found a real doubled dose, which the draw before had missed.
