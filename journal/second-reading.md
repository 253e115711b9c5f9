# A second reading of changed tests

An independent model, which wrote none of them, read each change against the test before it. The question was whether it is as strict. This was reading, with no planted bugs.

## Made stricter again

| Test | What it had lost | Now |
| --- | --- | --- |
| `truetime.go` ([N2497](bugs/N2497-one-counter-is-taken-for-a-witness.md)) | The guarantees do exclude what it excuses. But one wrong gap excused every later wrong time of the run. | The excuse ends once the time, with and without its steps, has been right for ten minutes. |
| `heal-losses`, two more machines | It mended the slow links even where no rule of time applies, so a successor that had not caught up never met them. | They are mended only if it has caught up. |
| `heal-retire` | "No hospital is left after 3 s" became "another cell answers in the end", which hid a hospital that both answered for. | It asks both. |
| The count of admissions during a late replay | It was not checked at all, for as long as such a run was unfinished. | Admissions may lead positions there, and never trail them. |

## As strict as before

| Test | Why |
| --- | --- |
| `audit/lives.go` | With one life it is the old check. A second begins only a retention after an end, where the old check demanded what the contract does not. After that, each answer may fit another life, so a prescription that came back would pass. |
| `serial/dockets.go` | It stops judging a tenant at an order whose prescription may be forgotten, and has gained a check that none is lost sooner. |
| `mayBeForgotten` | It allows fewer doses, never more, and only a retention after the last acknowledged end. |
| The checks that seven ward seeds changed | The 409 is excused only after a removal that was not refused, and that override's dose is now forbidden. A return needs its removal first for either verdict. A task may wait only for its linked ids, or the task that it names. |
| `heal-*`: senders go to the holders after the last fault | The rule and its time are the same, and spares are still sent orders during the faults. |
| N2498's healing | It ends faults of the simulator's own making, as the healing does for every other machine. |
| `onceclient`'s queue tests | They demand the same turns of a queue with another interface. Its goroutines are now tested through a feed. |
| The limit in `hl7/cancel_test.go` | It is still an exact count. Each cancellation keeps two more fields, so one fewer fits. |
| `hl7/owed_test.go` | The old cases remain as resends, and two were added. |
| `hl7/site_test.go` | The case that it dropped was the bug [N2420](bugs/N2420-two-sites-two-doses.md), whose refusal has its own test. |
| The mover's search, where a restore takes 1 ms | Real restores wait out a horizon. No check changed. |
| The audit's and the serial check's rules for prescriptions | An order that names none is judged as before. Only a read that says `unsettled`, or a 202, may be followed by a dose. |
| `placeAtOnce`, and the rewritten planted bugs | The same states are reached four ticks later, and the same faults are planted. |

## Not the same test

The row `national-cabinets` fell from 130,000 orders a second to 100,000, like the other rows with a fault, and gained the rule that every order finishes. Its figures can't be compared with earlier ones.
