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

## The last changes

An independent model, which wrote none of them, read these at ab51b95b. It ran nothing. No fault of the product was found, but some checks are looser.

| Test | As strict? | Why, or what it could now miss |
| --- | --- | --- |
| `sim/followers.go` | **No** | It has gained exact order with no gap. But it lost "a task's event came twice, with no move or restore". Its list comes from the cells' own logs, and an event's name has its time and result. So a task that tells twice, as at its commit and again at its end, passes as two events. The old check should come back. It also excuses a 410 after a restore and a move, as [events](events.md) says. |
| `e2e/events_test.go` | **No** | It has gained order, truth, failed orders, and no repeat after a move. But the waiting readers are now stopped, and reads that don't wait fetch the rest. So a waiting read that hangs, or stays empty, after the leader's death or the move would pass. The waiting readers should have to catch up. |
| `audit/gate.go` | Yes | With one life, and no link, discharge or movement, it is the old check. Lives are covered above. |
| `audit/prescriptions.go` | Yes, on the old workloads | With movements, `released_after_stop` compares a count that has removals with one that has none. So each removal can hide from that rule one dose that left after a stop. |
| 916363b0 ([N2814](bugs/N2814-audit-loses-a-return-after-an-unlink.md)), and `audit/movements.go` for N2838 | Yes | Each puts one exact rule in place of another, as the product did. `checkEffect` still demands that a return's id was its dose's, or linked to it, when it came. |
| `hl7Order` | Yes | Each caller's order has a date, which the message now shares. No assertion changed, and `diverged_test.go` sends the same bytes. |
| "A void ignores redeliveries" ([N2813](bugs/N2813-a-rest-that-ends-unnoticed.md)) | Yes | The scenario must pass without the bug and fail with it. The random seeds are no longer shown to catch it. By the journal's account, the first draft was wrong and the product was not: [the guide](../docs/operating/doubts.md) allows a void only once the call can no longer arrive. The wait gives that, and the void still follows a later redelivery that billed. The draft is not in git, so its failure was not examined. |
| 887a6493, the watchdog | Not for time | It is a limit that was raised after a failure, but no seed, assertion or simulated limit changed. The simulator's step plays the same seeds under the old limit. A stall of 6 to 30 minutes that comes only under the race detector would pass, and a hang still fails. The "six minutes" of `docs/testing.md` is untrue of this one command. |
| `e2e/chain_test.go`: retention, from 20 s to 21 s | Yes | The configuration's own check refuses less than 21 s there. |
| The same: `ahead` | A little less | The restored callee's went from 1 s to 10 s, and we found no reason recorded. That lengthens its horizon, so one that ends up to 9 s too soon could now pass. No assertion changed. The caller's fell from 5 minutes to 10 s, which loosens nothing. |
| `outsider/stays`: `cabinet_unavailable` | **No** | It was never allowed, which was more than the guarantees promise. Now any voided call of that order excuses it. So a cell that fails such an order, though it had time and was not overtaken at its bin, would pass. The excuse should need one of those two causes. |
