# N1460. Under a short deadline, a flood and then a brief outage fail the last orders

**Found** by a model that wrote a test for [N212](N212-dose-leaves-in-the-slack.md), in the engine alone. It has not been played on real processes.

**Showed.** A flood filled the queue of a system with four sockets and a turn of 0.2 s. An outage followed at once, and lasted 0.1 s less than half the deadline. The last orders failed as `deadline`.

| Deadline | A narrow formulary | A narrow register that few orders had needed |
| --- | --: | --: |
| 2 s | 8 of 24 | 1 of 16 |
| 5 s | 4 of 48 | 3 of 48 |
| 10 s | none | 1 of 96 |
| 30 s, the default | none | none |

**Cause,** by reading. Admission lets a queue take 40% of the deadline, or 48% for calls that may not be needed. The order's own calls must fit into the rest of the half, which shrinks with the deadline while they do not.
So slower systems should show it under the default too.

**Fix.** None: it is open. We tried refusing an order unless the queue and one turn of each system on its route fit into half the deadline. That mended the register. But one order still failed at the formulary under deadlines of 2, 3 and 5 s.
It also halved what a cell with a deadline of 2 s admits, and refused an order under the default that `TestAShortQueueAtASystemThatFewOrdersNeedGetsNoneRefused` demands be served.
A stall lengthens every system's learnt turn at once, so we expect that sum to refuse ordinary traffic after a pause. That is worse than the bug, whose orders fail plainly and release nothing.

**Test.** `short_deadline_test.go` is expected to fail.
