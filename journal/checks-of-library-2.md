# Checks of the fixes that brought library 2

The independent tests have their own pages. These are the checks that the authors ran.

## What the fixes cost

3db4aa1d and 7cf74bc8 took turns, three times each, on an idle virtual machine with 32 cores (AMD EPYC). Each run had a fresh deployment and seed, and its own build's driver and audit. All 30 audits were clean, and no order failed.

| Row | Figure | 3db4aa1d | 7cf74bc8 |
| --- | --- | --- | --- |
| `capacity --duration 15s` | p50, ms | 11.8, 12.3, 12.6 | 13.4, 13.3, 12.5 |
| | p99, ms | 19.5, 16.0, 16.7 | 17.2, 17.4, 17.4 |
| | the nodes' µs for an order | 1,197, 1,248, 1,277 | 1,312, 1,328, 1,233 |
| `kill-zone --duration 57s` | p99.9, ms | 48.7, 49.0, 42.3 | 48.5, 46.3, **62.6** |
| | max, ms | 209, 201, 194 | 203, 208, 197 |
| | max of orders behind no other, ms | 36, 36, 36 | 39, 40, **68** |
| The formulary's shim stops for 13 s | backlog cleared after, s | 2.1, 2.2, 2.0 | 1.9, 1.8, 2.0 |
| | 503s | 0, 0, 0 | 0, 0, 0 |
| | 429s | 3,178, 1,146, 0 | 0, 0, 2,990 |
| A read of any patient | p50, ms | 3.0, 3.4, 3.1 | **5.6, 6.0, 5.6** |
| | p99, ms | 103, 75, 71 | 86, 82, 75 |
| A read of a patient with no order in flight | p50, ms | 3.4, 3.6, 3.2 | **5.8, 5.3, 5.6** |
| | p99, ms | 5.4, 5.4, 4.9 | **8.7, 7.7, 7.8** |

**The one clear cost is that a read takes about 2.5 ms longer.** That fits its new wait for its entry in the trail, but we did not measure the cause. The long p99 of reads in both builds goes away when patients with an order in flight are left out.
By the medians, a calm order waits 1 ms longer and takes 5% more processor time. The ranges overlap, and the third pair went the other way. We don't know why one `kill-zone` run was slower. Recovery from the outage is no slower. Nothing was measured above 3,000 orders a second.

- The first two rows are `unidose-lab bench ROW --rate 3000 --skew 1 --cabinets 4`, and their times are added waits. The others use the defaults of `unidose init` and `unidose up`, and the default skew of 0.5.
- The outage is `unidose load --rate 3000 --duration 45s --patience 2m`. After 10 s, `shim-formulary` gets SIGSTOP, and 13 s later SIGCONT. About 40,000 orders are then waiting. The time runs from SIGCONT until the orders in flight stay within 1.25 times their highest number before the outage. The counts are of answers, and every 429 was resent.
- The reads are 200 `read_patient` lines a second for 15 s, beside 1,000 orders a second. They ask for the doses of h001's patients who have an order in the trace. The last row leaves out those with an order due in the 1.5 s before the read or the 0.1 s after. A read is timed from when it was due, and each got a 200. Up to 15 reads of h001 from the made-up traffic are counted with each run's 3,000.

On a machine with a load average near 200, the same outage did not clear for minutes, and failed up to 1,944 orders. 6b4191c7 did not clear it there either. We take that for [T1](bugs/T1-chaos-at-capacity.md), and did not trace it.

The first two rows were timed again with b95ed854, in the same way. All 12 audits were clean, and no order failed.

| Row | Figure | 3db4aa1d | b95ed854 |
| --- | --- | --- | --- |
| `capacity` | p50, ms | 13.6, 12.7, 12.5 | 14.7, 13.5, 14.3 |
| | p99, ms | 23.8, 16.8, 19.5 | **30.1**, 17.5, 19.0 |
| | the nodes' µs for an order | 1,313, 1,278, 1,260 | 1,363, 1,337, 1,377 |
| `kill-zone` | p50, ms | 13.3, 13.1, 12.6 | 14.5, 13.5, 13.8 |
| | p99.9, ms | 47.4, 51.1, 54.9 | 49.4, 47.4, 53.7 |
| | max, ms | 210, 201, 197 | 187, 198, 199 |
| | the nodes' µs for an order | 1,079, 1,092, 1,069 | 1,162, 1,110, 1,128 |

This time the ranges of processor time don't overlap, so the fixes do cost 5 to 7% of it, and about 1 ms at the median. We did not find out which fix does.

## What the fixes cost at 470e9bdb

3db4aa1d and 470e9bdb took turns, three times each, on an idle virtual machine with 32 cores (AMD EPYC). Each run had a fresh deployment and seed, and its own build's driver and audit. All 24 audits were clean, and no order failed.
Each row is `unidose-lab bench ROW --rate 3000 --skew 1`, and its times are added waits. The first three rows did not keep their p50, so the last was run afterwards, on a fresh machine of the same kind. A star marks the run in which the host stole 2 cores.

| Row | Figure | 3db4aa1d | 470e9bdb |
| --- | --- | --- | --- |
| `capacity --duration 15s --cabinets 4` | p99, ms | **45.0**\*, 16.2, 16.7 | 16.1, 17.9, 17.2 |
| | the nodes' µs for an order | 1,369\*, 1,223, 1,275 | 1,203, 1,338, 1,322 |
| `kill-zone --duration 60s --cabinets 4` | p99.9, ms | 49.7, 53.7, 40.1 | 46.5, 51.9, **125.5** |
| | max, ms | 198, 194, 204 | 208, 199, **292** |
| | max of orders behind no other, ms | 34, 34, 32 | 43, 38, **135** |
| | the nodes' µs for an order | 1,015, 1,015, 1,024 | 1,035, 1,142, 1,145 |
| `capacity --duration 5s` | p99, ms | 16.3, 16.1, 15.1 | 18.2, 17.6, 16.9 |
| | the nodes' µs for an order | 1,226, 1,245, 1,185 | 1,249, 1,385, 1,353 |
| The same, on the second machine | p50, ms | 14.8, 14.0, 14.4 | 15.2, 15.4, 14.9 |
| | p99, ms | **29.2**, 18.3, 18.5 | 19.8, **25.1**, 19.2 |
| | the nodes' µs for an order | 1,460, 1,477, 1,458 | 1,495, 1,546, 1,530 |
| | memory, MiB | 761, 745, 777 | 795, 791, 785 |

**By the medians, the fixes cost 4 to 13% of the nodes' processor time,** and 0.8 ms at the p50. The ranges of processor time overlap only in the first row. The two machines differ by more than the builds do: 3db4aa1d took 19% more on the second.
**One `kill-zone` run of 470e9bdb missed the target of 80 ms for the p99.9.** The host stole next to nothing in it, and we don't know why it was slow. One of 7cf74bc8 was slow too, by less. Three runs can't show whether the fixes are the cause.

The documents gave these figures, each the worst of three runs. They now give the new ones.

| Where | Published | Worst of 470e9bdb | Does it hold? |
| --- | --- | --- | --- |
| Performance | 1,367 µs for a calm order | 1,385, and 1,546 on the second machine | No. On the second, nor did it for 3db4aa1d. The target of about 1,200 is still missed. |
| Performance, README | A p50 of 14 ms | 15.4 | No. 3db4aa1d had 14.8. |
| Performance, README | A p99 of 20 ms | 18.2, and 25.1 on the second machine | In eight runs of nine. 3db4aa1d was over it in two. |
| Performance | 770 MiB | 795 | No. 3db4aa1d had 777. |
| Performance | `kill-zone`: a p99.9 of 56 ms, and a max of 63, or 205 over all orders | 125, 135 and 292 | No. The target of 300 over all is still met. |
| README | A killed zone adds up to about 200 ms | 292 | In two runs of three. |

The published `kill-zone` row lasts 9 s with one cabinet instance, and was not itself repeated. Nothing was measured above 3,000 orders a second, so the figures for capacity are unchecked.

## The outside checker now draws the faults that it had missed

All of its runs had held at 3db4aa1d, with a hundred bugs in place. Each of these breaks on that build, and holds on a later one.

| Fault | Scenario | What 3db4aa1d did |
| --- | --- | --- |
| A doubled or meaningless response | `outsider/controllers all` | It held `{"released":true}` for a call that was never performed, and `reconcile` then refused the true log. The run ended there, so the doubled response was not judged by itself. |
| A replaced controller | `replaced` | It made 125 calls twice. |
| One instance down among several | `instances-shims` | It failed 16 orders of other hospitals. |
| Empty and stale logs at a restore | `unfence-short-logs` | It refused the empty ones, took the stale ones, and made 340 calls twice. |
| A move under a short retention | `retention-cut` | It lost 396 records. |

Our first two forms of `instances-shims` held on 3db4aa1d. A healthy hospital's order was nearly always the register's probe, until the sick instance's hospitals sent most of the controlled orders.
Our first `retention-cut` dated orders further ahead than its own settings allow, and so also broke on the new build. The figure above is from that form, and the mended one held at 2cbb57c5.

We also took 16 scenarios from [the speed work](speed-work.md), which needed none of its code. They play wrong wall clocks, outvoted replicas, the reserve, earlier formats and the contract's surfaces. Two expected answers that [B21](bugs/B21-guided-reconcile-takes-an-old-copy.md) and [B53](bugs/B53-final-refusal-of-a-dispensed-order.md) had changed.
The rule of the trail no longer allows a lost second. FHIR's search is held to a prefix of the chart again, and an order that a restore refused may have had a record only in the lost time.

At 76722c7d we played 12 scenarios that the fixes touch, with seed 90109 and 63,265 orders. Eleven held, and `ward-lost` found [N974](bugs/N974-taken-order-bars-a-cancellation.md).

## The simulator

Every simulated cell had begun at the newest library, though a real one is raised from an older. `TestCellsRaiseTheirLibraryAmidFaults` now plays that, with no spare at library 0.

A kept seed shows little, since what it plays shifts with the code. We weighed naming for each seed a count that its run must reach. Any change would then have failed dozens of seeds that can't be replaced.
So each names a test that builds its case, and that must exist. Two lacked one, and have it now. Three seeds of the first model of time name only the general test of the second, since their mechanism has gone.
A second model checked that change. Every seed that the file ever had is still in it, and the test that plays them is unchanged.

Sweeps of fresh seeds passed at f80b17f8 (7,692) and at a4ccc278 (4,485). Of 4,124 at 00c6b9da, one found [N970](bugs/N970-quiz-hears-of-a-second-dose.md). No sweep of 30,000 on one build has been made.
One was begun at 0506c236, but its machine gave it about two cores. It finished 3,000 fresh seeds and 750 of the serial check, which all passed. It drew 1,500 for changes of version and 750 for raises, and played those that upgrade. One of the former found [N1463](bugs/N1463-demand-on-probes-lapses-late.md).
We restarted that sweep after six minutes, and deleted its first output by mistake. That had one unread line with the word "failed", so we have probably lost a failing seed.

## The last checks

At ea220c15, 122 of the 123 cases of the independent tests held. The other can have no verdict, as [B74](bugs/B74-jwts-fill-memory.md) shows.
Of 27 scenarios of the outside checker, with seed 40109 and 233,951 orders, 26 held. `format-7` objected to [an answer that is right](bugs/N982-undated-resend-of-a-format-7-order.md).

At 36f677ca a sweep passed 13,000 fresh seeds, and drew 8,000 for changes of version and 5,000 for raises, of which it played those that upgrade. None failed, though CI had met three failing seeds at that commit ([N978](bugs/N978-five-orders-miss-a-short-deadline.md), [N979](bugs/N979-shim-keeps-returning-to-a-deaf-leader.md), [N1500](bugs/N1500-digest-of-a-lost-history.md)).
So a clean sweep of that size says little about the next draw. Every sweep in CI can now expect one exact failure of one seed, from `open-seeds.txt`, which is empty.
Of the first 18,000 fresh seeds of a sweep at 8d4c7fcd, one failed, by [a fault of the check](bugs/N983-check-of-durability-keeps-a-stale-mark.md). None failed of 4,000 that were drawn for changes of version.

## Checks that are weaker than they were

- `audit`, the benchmarks and the outside checker's `serial` always allow a dose the 45 s by which it may count longer.
- In `format-7`, the trail may lack the reads that 4d6f7d2 answered as it was stopped.
- The simulator lets a probe pass its turn after any error, within a bound.
- The serial audit lets a cancelled task fail after a call that changed nothing, at any library.
- With no shim and no `settle`, an empty copy of a log passes if at most four orders may have called it.
- The simulator's demand for service lengthens a deadline of under a second, once a new task has failed.
