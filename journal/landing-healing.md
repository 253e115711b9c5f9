# Landing spares, the ward's features, the platform and the short manual

This is where the project stands, and what is left. The whole CI passed on 887a6493, in 2,231 s. The work on spares, patients and the engine's split once waited on a branch, since no whole run of CI had passed on it.

## The figures

ecc3a521 and the candidate ran in turn, three times each, on 32 cores of a virtual machine that ran nothing else, with `--skew 1`. Above 3,000 a second the stand-ins' logs were in memory. CPU is the nodes', in µs an order.
The commits after the candidates change nothing on an ordinary order's path.

| Row, at 88a92295 | Figure | ecc3a521 | Candidate |
| --- | --- | --- | --- |
| `capacity --rate 3000`, 6 s | added p99, ms | 22.0, 15.9, 16.1 | 16.4, 15.8, 15.7 |
| | CPU | 1,214, 1,246, 1,259 | 1,233, 1,222, 1,207 |
| `national --cabinets 6100 --cells 3 --rate 65000 --retention 4s`, 8 s | served a second | 52,400, 56,200, 54,200 | 65,000 each time |
| | refused | 97,538, 70,312, 59,867 | 6, 20, 23 |
| | added p99, ms | infinite | 100, 101, 106 |
| | CPU | 397, 358, 357 | 298, 300, 294 |
| | cores stolen | 0.2, 0.2, 1.7 | 0.2, 0.3, 0.8 |
| `national-leader --cabinets 6100 --rate 50000 --retention 4s`, 6 s | failed | 11,811, 1,981, 247 | none |
| | added p99, ms | infinite, 3,322, 1,647 | 81, 67, 93 |
| | the longest wait grew by, ms | | 98, none, 41 |

An earlier set met a starved host in its first two rounds. Only the third round's waits say anything of the builds.

| Row, at 115ed731 | Figure | ecc3a521 | Candidate |
| --- | --- | --- | --- |
| `capacity --rate 3000` | added p99, ms | 158, 19.6, 16.2 | 32.8, 19.5, 15.7 |
| `kill-zone` | added p99.9, ms | 136, 41, 59 | 58, 46, 47 |
| `capacity --rate 30000` | added p99, ms | infinite, 456, 75 | 166, 120, 37 |
| | CPU | 329, 241, 227 | 222, 229, 207 |
| `capacity --rate 15000 --door hl7` | added p99, ms | 10,678, 468, 42 | 172, 153, 31 |
| | CPU | 1,706, 850, 827 | 618, 627, 622 |
| `capacity --rate 15000 --door fhir` | added p99, ms | 33,974, 5,356, **39** | 602, 14,724, **69** |
| | CPU | 2,318, 888, 942 | 669, 862, 763 |
| `national`, as above | served a second | 18,300, 32,800, 55,900 | 36,500, 30,800, 64,500 |
| | added p99, ms | infinite | infinite, infinite, 81 |
| | cores stolen | 14.7, 10.5, 0 | 11.9, 13.8, 0 |

**FHIR's p99 is worse than ecc3a521's,** though it costs less, and that is untraced. The worst FHIR run of each build refused orders, so the manual counts it as infinite.

1fd82ff7, which lacks this work, had 134, 190 and 195 ms on `national`, and 302 µs, on another host. So the better p99 may be the host's. [Where the time goes](where-the-time-goes.md) still holds, and says what stands in the way of 130,000.

## What landing it found

| Bug | Found by | What it was |
| --- | --- | --- |
| [N2820](bugs/N2820-ousted-machine-commits-its-ouster.md) | A race that had only been suspected by reading | A handover could forget entries. It was real in 8 seeds of 8. |
| [N2813](bugs/N2813-a-rest-that-ends-unnoticed.md) | The hunt for another, planted bug | Restarted replicas diverged from their peers. |
| [N2810](bugs/N2810-a-diverged-leaders-digest.md) | One failure of a real test, which looked like chance | A diverged leader's digest stayed in the log. |
| N2830 to N2838 | [The first independent test of patients and movements](breaking-patients-and-movements.md) | Nine faults in a part whose own tests all passed |
| N2740, N2850 | The first one of `unfence --without` | Wrong positions |
| N2910 to N2914 | [That of the platform](test-of-the-platform.md) | N2910 is open. |
| [N2811, N2812](bugs/N2811-without-a-new-system.md), [N2814](bugs/N2814-audit-loses-a-return-after-an-unlink.md), N2890 | Fresh seeds | One needless refusal, and three faults of the checkers |

## What is left

- **130,000 orders a second.** No speed work was done in this landing. No run lasted 60 s, five machines were not tried again, and nor was Restate.
- **N2910.** A restored caller has no log of its callee. It stays fenced until an operator gives `--despite`, and may then repeat a call.
- **The engine** has 11,575 lines and 402 methods, against bars of 9,500 and 330. Cancellations, about 800 lines, and fences with replays, about 1,100, are the next to leave it.
- **The product grew,** from 102,322 lines to 129,530.
- **No sweep of 30,000 seeds was made.** CI's draw of about 10,000 passed. [Another 15,000](last-sweep.md) had **four failing seeds, which are open**.
- Three limits are in the manual or the journal, with no test. A resent `DELETE` undoes a newer link. FHIR's search by `prescription` lacks removals and linked ids. `--ordering total` refuses `--without`.
- The Spin model lacks N2820's rule. The outsider draws no full disks, and the simulator no `balance`. The `heal-*` scenarios were tightened and not run again, and are not in CI.
- A shim on a starved machine never yields to its standby. A shim's death at 55,000 a second [may have got worse](falling-behind.md).
- **Three checks are looser than they were,** as [a second reading](second-reading.md#the-last-changes) found after the last change of code. The simulator's followers no longer notice one task told twice with other contents.
  `e2e/events_test.go` would pass a waiting read that hangs after a kill. `outsider/stays` takes any void as an excuse for `cabinet_unavailable`. Tighten these first. `docs/testing.md` also gives six minutes for every watch.
- Kubernetes has no manifest for a restore, and no container has run.
- [The last check](check-of-f0afd54a.md) has what it did not cover. Its case for B131 wants `hl7.md` to cite the section of HL7 that it departs from.

## What we learned

- **Run the real-time steps by themselves before the whole CI.** That found four failures in a quarter of an hour, none of which a whole run would have reached past a failing seed.
  Two were a test that reads the guide, which the cut had shortened. One was a test that dated its HL7 order apart from its history. One was the install from git, which had no stamp where `-buildvcs` is off.
- **The watchdog ended two runs that had not hung.** One sweep logged nothing for six minutes on starved cores. The other had a seed that waits out a horizon of 27 simulated minutes, which takes 35 s, and over 360 under the race detector.
  The first now logs, and the second has five times the patience. The same seeds run without the detector, under the old limit.
- **A rule that changes in the product must change in the audit too.** N2830 passed 120 seeds with the audit's old rule.
- A failing seed of the simulator's own check can be listed in `open-seeds.txt`, which keeps the draw. 1fd82ff7 did that. None is listed now.
- The simulator's step takes over five hours of one core. Beside other work it took 46 minutes, and its draw was out of date before it ended.
- Go's build cache grows by a gigabyte a minute while several copies are built. To delete only the project's own archives, between runs, is safe.

The four dropped trials of the speed work are in `trials.bundle`: `git fetch journal/trials.bundle 'refs/heads/*:refs/heads/*'`.
