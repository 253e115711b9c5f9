# Landing the speed work, prescriptions and events

The whole of `.ci/run` had passed on 39064ba5, which is format 13. This work (c2ea0921) was built on that, and waited on a branch through five red runs.

## What it has

| Part | Its pages in the branch's journal |
| --- | --- |
| Fixes of wrong answers that format 13 still has | N530, N2120, N2200, N2201, N2260, N2420, N2491, `logs-on-a-word.md` |
| The speed work that was a patch, and the compiler's profile | `speed-work.md` |
| A later position, a ready admission window, shims with threads, B119 | `position.md`, `overload.md`, `shims-threads.md`, `engine-among-instances.md` |
| Doors that read once, HL7 in one pass through the log, shared vocabularies, B126 to B131 | `http-doors.md`, and the HL7 door's pages |
| Prescriptions, through JSON and the Go client only | `prescriptions.md`, `test-of-prescriptions.md` |
| Events, and `forward` | `events.md` |

## Its figures

ecc3a521 and 1580e406 ran in turn, three times each, on a 32-core machine that ran nothing else. The command is `unidose-lab bench ROW --skew 1`, and every audit was clean. CPU is the nodes', in µs an order.

| Row | Figure | ecc3a521 | 1580e406 |
| --- | --- | --- | --- |
| `capacity --rate 3000 --duration 10s` | added p50, ms | 11.6, 12.8, 12.6 | 12.9, 12.6, 11.9 |
| | added p99, ms | 17.1, 16.5, 16.4 | 16.5, 16.1, 15.3 |
| | CPU | 1,156, 1,292, 1,264 | 1,267, 1,216, 1,202 |
| `national --cabinets 6100 --cells 4 --rate 70000 --retention 4s --duration 8s`, action logs in memory | served a second | 48,100, 39,500, 48,000 | 70,600, 70,300, 68,400 |
| | refused | 166,537, 219,531, 127,298 | 139, 60, 11,496 |
| | added p99, ms | infinite | 358, 343, infinite |
| | CPU | 445, 526, 448 | 293, 295, 301 |
| | cores stolen | 0.2, 0.9, 0.2 | 0.6, 0.6, 1.6 |
| `capacity --rate 15000 --duration 5s --door hl7` | added p99, ms | 47, 47, 44 | 36, 44, 43 |
| | CPU | 871, 862, 859 | 701, 696, 712 |
| The same, `--door fhir` | added p99, ms | 74, 41, 41 | **82, 83, 79** |
| | CPU | 993, 969, 987 | 773, 788, 788 |

- FHIR's p99 is twice what it was, though its median and CPU fell. That is not traced.
- The national row takes 295 µs, against a target of 110. The same speed work took 172 to 183 with 6,100 cabinets on other hosts, at 100,000 a second and before two rounds of fixes.
  We don't know how much of the difference is the host. Run that build in turn with this one first.
- An engine takes about 21 µs an order there, and its profile is flat. Small changes gave 9%. The target needs another design.

## What each run of CI found

| Commit | Passed | Failed | Mended by |
| --- | --- | --- | --- |
| e51bf1a2, step by step | Lint, interop, browser, outsider, controllers, portable and release | Three tests under `race`, which edit the rules as text | 0f5c5d5d |
| da3710a4 | Lint, models, the other simulations and the fresh seeds | Seeds 794 and 1610, which the hunts for planted bugs met | N2322, N2490 |
| 5e60821f, stopped | Lint and models. `race` passed by itself, two commits later. | Three planted bugs no longer applied. Fresh seeds 130763398703048, 157043745014321 and 204653719751838. | N2323, N2491 |
| c07ca71c, stopped | Models | Fresh seed 172978328262307 | N2324 |
| c2ea0921, the simulator alone, stopped | | **Fresh seeds 43213561908880 (`plain`) and 10906383384549 (`serial`)** | N2493, N2494 |

Those two were [N2493](bugs/N2493-spare-repeats-a-first-read.md), which format 13 had too, and [N2494](bugs/N2494-unquizzed-question-went-apart.md), a fault of the check. Each took five minutes to trace.

The six earlier seeds are kept, and pass. Four of them were events that a move skipped. Each fix was of its case, so expect more: `events.md` has a numbered design, and what it still lacks.

## Changed tests that no independent model has read

- The mover's search lets a restore take 1 ms.
- The audit's and the serial check's rules for prescriptions, and for a read that says `unsettled`.
- The engine's tests that use `placeAtOnce`, and three rewritten planted bugs.
- The row `national-cabinets`, whose cabinets now return at their own addresses.
- The HL7 door's `owed_test.go` and `site_test.go`.

No independent test has tried the later position, the shims' threads, the ready window, HL7's single pass or the HTTPS port's larger budget.

## What went wrong

- Format 13 was merged with new work before it had one green run. Its first run was starved until the watchdog ended it, and it was not run again for an hour and a half.
  A priority does not help, since the kernel shares cores between terminals first. Keeping other work to a few cores did.
- Two hundred seeds before each landing can't find a fault of one seed in 2,000, and CI plays over 4,000. A feature that adds a check to the simulator needs a sweep of several draws before it joins a candidate.
  Without events, the candidate would have had only two of those six failures.
- A failing fresh seed shows in `failed-seeds.txt` minutes before the step ends. Watch that file.
- Trimming Go's build cache while builds ran failed several of them.
