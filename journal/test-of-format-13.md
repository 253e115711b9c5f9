# A test of the way to format 13

An independent model's test, as an operator who has only the manual. Each deployment was made by the earlier build itself, on real processes, at a load average of 100 to 350 on 32 cores. Each row is one run of each kind, from before N2062's fix. Three were repeated with it, and were clean.
In one of those the cabinet was away for longer than the deadline, and 34 orders failed.

## What held

Twelve clients placed, resent, read, cancelled and overrode orders across each stop. Their answers, the records, the doses and the exports were then held against the action logs.

| From | What was stopped | Result |
| --- | --- | --- |
| 4d6f7d2, 15bb5326, 3db4aa1d, ecc3a521 | Billing, the register and the cabinet were away, each with calls in doubt. | Exports, doubts, tokens, acts, the trail and the doses that were read were kept. `settle` cleared every doubt. No order failed, and nothing was doubled. |
| 3db4aa1d | The same, without `settle` | `reconcile` cleared them. |
| ecc3a521 | The same, with a replica down: once with the old stand-ins, and once with the boot markers lost | The fifth caught up. |
| All four | A move, killed as it copied, held or handed over | `move` finished it. |
| ecc3a521 | 400 orders a second, with 9,304 waiting for billing | 18,015 orders, none failed, and a clean audit. |
| ecc3a521 | A REST cabinet with six doubts, and an HL7 register | The check named the mapping. Each dose left once, with no person. |
| 3db4aa1d, ecc3a521 | Seven ways to lose a call at a controller without `store` | Just the doubt that needs a person on the earlier build needed one: a controller's first call. One way each held from the two older builds. |
| Backups of 3db4aa1d and ecc3a521 | Doubts in the backup, and orders after it | Logs from before the fence were refused as `unmarked`, unless the old shims remembered or the system lacked `settle`. The live logs passed, as did `--despite`. The next backup verified. |

The checker's `format-12-first` and `format-12-last` held, and so did the reproductions of B6 from all four builds, B82 and B114. No incident was open in any of these deployments, so only the stored cells of `testdata` show that those are kept.

## What broke

- [N2060](bugs/N2060-conversion-forgets-an-early-cancellation.md): a dose left against an early cancellation. It was 2 of 77 pairs of HL7 or FHIR messages, one on each side of the stop.
- [N2061](bugs/N2061-check-passes-a-system-that-loses-settle.md): the check passed a system that would lose `settle`.
- [N2062](bugs/N2062-shim-never-asks-a-stand-in-for-its-store.md): no shim used a stand-in's `store`.
- With clients sending, a stop at once left one or two disks of a cell unconverted in 5 of 7 runs. They caught up. The manual had promised all five.
- The changelog lacked which HL7 field to keep, what `PLAC` asks of a cancellation, and four names that left the library.

A FHIR order of 3db4aa1d that is sent again with only its second identifier is a second dose. That build kept no second numbers, and the manual of ecc3a521 says so too.

**Not explained.** With N2062's fix, the checker's `crashes`, `mayhem` and `restarts` held at seed 1, and `moves` broke, with the processors 99% busy. A replica and a shim that were paused
together were found dead, with no word in their logs, and 196 orders never ended. The shell that had started the run ended in that same second, which may be the cause. It was played once more, in the foreground, and held.

## The tests that were replaced

Those of the stored cells, the backups and a damaged disk were read against their old text, and are as strict. The second resend of the old orders went with the raise that it followed.
The two new scenarios of the checker are `format-11` with another build. The simulator's sweep and the engine's tests in [that list](format-13.md#tests-that-were-replaced) were not reviewed.
