# N1540. Repeats swamped a system that settles slowly, one question at a time

**Found by** an independent model's [test of the last fixes](../third-test-of-the-last-fixes.md), as a lead.

**Showed.** An `http` cabinet lost seven calls, and then took 0.5 s for each `settle`, in turn. A minute and 222 questions later, all seven were still in doubt. 6b4191c7 does the same.
3db4aa1d clears them in 16 s, since it has no quizzes.

**Cause.** Every timer took silence for loss. On probation the cell repeats one question at each tick, and it repeats all the others once in `timing.call`. That was more than the cabinet could answer.
Each void then waited for a quiz at the back of a growing queue, and was dropped after 12 s.

**Fix** (`shim/backlog.go`). An answer shows how far the system has got. While answers keep coming, a question that was put later is only queued. Its socket stays open, its repeats are put off, and a void that waits for it is kept.
The next answer is expected within four times as long as the last took, so a quick system is treated as before. Work on a question that was given up can't be seen, so two rules limit that:

- Only one question is recalled early ([N800](N800-lost-replies-cost-a-whole-call.md)), until a later one's answer shows that the others were lost.
- Over `http`, copies with the calls come no faster than those recalls do.

Nothing between nodes has changed, so it does not wait for `upgrade`.

| On real processes, 16 orders, one run each | Before | Now |
| --- | --- | --- |
| `http`, 0.5 s in turn | 7 in doubt after 60 s, 222 questions | All dispensed in 10 s, 12 questions |
| `lines`, 1 s in turn on each connection | 15 failed, 124 questions | All dispensed in 21 s, 30 questions |
| `http` or `lines`, up to 0.2 s, side by side, mute for 2.5 s | The slowest order took 3.4 to 5.3 s | 3.3 to 5.2 s |

**What failed.** To hold back repeats alone left the simulator's cabinet swamped once the first questions had been lost too, since 16 sockets were then given up every 3 s.
The first version dropped a repeat and did not put it off. By reading, that could cost a quick `http` system 3 s, since nothing says which copy of a question was answered.
And over `http` the sockets still closed after `timing.call`, which only real processes showed: an overdue request wears its connection, and `Ask` took that for the end.

**A rule that was taken out.** While nothing was answered, questions that had twice gone unheard were put one at a time. An independent model's test of this fix had a hub stay silent about 14 calls, and answer about a fifteenth.
That one then waited 41 s, where it had waited under one. In 36 cases in the simulator the rule had shortened no wait, and lengthened six. What it was meant for is still open, as [N1545](N1545-given-up-questions-swamp-a-slower-settle.md).

**Not chosen.** To double the wait for each repeat, which would slow the recovery from every long outage. To hold every void for minutes, which would let a spare's void pass a quiz at the controller that came back.

**Cost.** A lost question at a slow system is repeated up to `timing.call` later.
A void may be held for longer than 12 s, but only while its system keeps answering. Orders still fail if their doubts take longer to settle than the deadline allows.

**Tests.** `TestDoubtsClearAtASystemThatAnswersQuestionsSlowlyAndInTurn`, the three in `shim/backlog_test.go`, and `TestAQuestionAskedApartOverHTTPMayOutlastACallsTime`.
