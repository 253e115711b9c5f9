# N217. A lane's doubts were settled one round trip at a time, and the orders behind them failed

**Showed.** With real processes, a cabinet that was 50 ms away hung for 3 s and was restarted. Under `total` at 1,000 orders a second, 752 calls were void, and 4,174 orders failed.
Under `lanes`, with a bin at 400 a second and a hang of 13 s, about 1,600 failed.

**Found by** the model that tested the core.

**Cause.** A call was asked about only once every later call of its lane was concluded, so that none of those could pass it after it was void. Each void took a commit and a round trip, and the lane stood still until the last.

**Fix.** If a call is void and over eight more are in doubt ahead of it, they are asked about together, newest first (`mayJoinBatch` in `internal/core/engine/doubt.go`). None is made again until all are concluded.
A system that takes its questions in order thus settles the lane just as before. The contract does not bind it to that. So only a call whose task is sure to be able to fail is asked about in this way,
and if a later call does arrive between two questions, that task fails as any overtaken one does. No call is performed twice or out of order.

**Test.** `TestOnceALongLanesNewestCallIsVoidTheRestAreAskedAboutTogetherAndThenSentAgainInOrder` and `TestACallThatArrivesBetweenTwoQuestionsFailsTheOrdersThatItPassed` fail without the fix.
`TestALongLaneOfCallsWhoseOrdersCannotFailIsStillSettledOneAtATime` passes either way, as does `TestALaneIsAskedAboutInTurnIfItsTasksHaveAnotherCallToSend`, which fails if `Alone` is ignored. With real processes both runs above failed no order, and the next dose left 4.9 and 14.2 s after the hang began.

**Cost.** A new field in a call's binding. If a system takes its questions out of order, and old calls reach it just then, orders of a long lane may fail as `cabinet_unavailable` that would have been made again.

**Still open:** calls whose orders can't fail, as the register's and billing's, are still settled one at a time. If one lane has lost so many that this takes the rest of the deadline, orders that wait for that lane fail.
`register_settled_in_turn_test.go` shows it. To ask about those together could put the register's log out of order, which is worse. To bound the calls that are out in a lane by what can be settled in time,
75 at 0.2 s each, would cap the one lane of `total` far below the peak.

**Tried since.** With real processes, a register that was 90 ms away hung for 13 s under one controlled bin at 400 orders a second, and was restarted. 119 calls were void, and 1,396 orders failed.
A rough build let only 50 calls of a lane be out if their tasks could not fail. In one run of that case no order then failed, and 3,304 attempts got 429. But with no fault at all, under `total` at 1,000 orders a second,
the bills of 20 s of doses took 48 s, and nothing held the doses back meanwhile. It was not kept: it needs admission to count that queue, and it never ran in the simulator. A bound under `lanes` alone is left to try.
To ask about those calls together is `SETTLE_IN_ANY_ORDER` in `spec/epochs.pml`, which breaks a lane's order.

**Reviewed.** A second model saw the two tests fail without the fix, and reran both first cases with no order failed. Then 69 runs with real processes, under `lanes` and `total` and over `lines` and MLLP, held calls in a proxy until questions were being asked.
In the middle of the questions the held calls arrived, the system was paused, hung or restarted, or its shim or the leader was killed. No call was performed twice, no log was out of order, and every record matched the logs.
Two of those runs were over HTTP, which can't be `ordered` and so has no batch. The stated cost is real: of 40 runs in which the proxy shuffled the questions, 19 failed from 1 to 65 of 1,200 orders.

## The fix's own bug: a lost batch was repeated apart

**Showed.** Questions that were lost together on a stalled connection were repeated apart in the next epoch, each on a connection of its own. So they passed each other even at a system that takes them in order.
A proxy held the cabinet's connection for 1.3 s, and let it go just as those questions passed. In 5 of 9 runs under `total`, 1 to 7 orders failed as `cabinet_unavailable`. No call was performed twice or out of order.

**Cause.** Every repeated question was marked as apart, since its answer may be a line that never ends ([C14](C14-endless-line.md)).

**Fix.** A batch is repeated on the calls' connection, its first question included (`isAskedApart`). What C14 guards against is kept from that connection in three ways.
Each epoch still asks about the lane's newest call alone and apart, and only a void starts a batch. So at a system that answers in order, an endless answer is the newest from then on, and stays apart.
A call that has had a bad reply stays apart. And a call goes with the calls in three batches at most, for a system that answers out of order. The shim is unchanged, and HTTP has no batches.

**Test.** `TestQuestionsThatAreAskedTogetherAgainKeepToOneConnection`, `TestABatchThatIsLostThreeTimesGoesApart` and `TestACallWithABadReplyIsAskedApartFromItsBatch` fail without the fix.
With real processes, a proxy held 60 calls of one bin and then their batch, delayed each new connection by 50 to 80 ms, and let the calls go amid the repeats. Under `total` and `lanes`,
each of nine runs failed 2 to 9 orders before the fix, and none of nine failed any with it. `endless-line-stops-other-orders.py` holds. With an endless answer that came first in every batch, all 50 orders of other bins were dispensed.

**Cost.** Another field in a call's binding. An endless answer in a batch can silence up to two more connections. A batch that has been lost three times goes apart as before, and so has the first fix's cost at any system.

**Reviewed.** Another model saw the three tests fail without the fix, and reran the first case: each of four runs failed 1 to 5 orders before it, and none of seven with it, though one of those lost no batch.
In 27 more runs a proxy lost up to four batches, and in some the held calls arrived, the shim, the leader or every replica was killed, or a replica was wiped. No call was performed twice, no lane was out of order, and every record matched the cabinet's log.
With an endless answer in each of one to eight lanes, 14 runs failed no order of another bin. Those waited up to 13 s, as they could before the fix.
The fourth batch still went apart after every replica was restarted. The engine's tests compare a restored engine after each entry, which covers the new field in a snapshot. No move was run, since a move takes no call that is out.

The review found a cost that is not listed above. A repeated batch is now served in series, as a first one is, where it used to go 16 at a time. Under `total`, a cabinet took 0.15 s over each question of a connection, and that was reset amid the batch.
With 111 to 303 calls lost, three of four runs failed 88 to 1,097 orders. Before the fix, with 154 to 225 lost, none of four failed any. Without the reset such a cabinet failed orders before the fix too: 861, with 206 calls lost.

## A batch that is lost on a connection that stays open

The review found this gap. A call is asked about in a batch only once an epoch. So if the link silently loses the batch as well, and the connection stays open, the lane is settled one at a time again.
With a link of 0.1 s and two such outages of 4 s, 342 and 392 orders failed. With the second fix in place, a proxy lost 261 calls under `total` and then all but three of their questions, and 871 of 1,208 orders failed.

**Tried.** A build repeated a batch within its epoch once it was overdue, twice at most. That case then failed no order. But the cell can't tell a lost batch from a slow one.
A cabinet that took 60 ms over each question of a connection lost 139 and 150 calls in two runs, got 4,005 and 3,501 questions, and 470 and 267 orders failed. Without that change it lost 217 calls, got 415 questions, and no order failed.
That takes one fault where the gap takes two, so the change was not kept.

**Fix.** From library 2 a batch is repeated only when none of its answers has come for `timing.call`, and twice at most. That needs no new state: each answer renews the time of the questions ahead of it.
`TestABatchThatIsLostOnAConnectionThatStaysOpenIsAskedTogetherAgain` and `TestABatchThatIsAnsweredSlowlyIsNotRepeated` show the two sides. It was not played on real processes.

**Still open.** On probation the newest question may be repeated sooner. If that is answered within a call's time of the lost batch, the batch passes for a slow one.

## A bound under `lanes` alone, tried

We let only 64 calls of a lane be out if their tasks could not fail. With no fault, one controlled bin at 400 orders a second then had 1,752 orders in flight after 20 s, where it has 200.
That queue is near the lane's limit before any outage, and its doses wait for their entries. It costs plain use, so it was not kept. This was the engine alone, with systems that take 0.2 s.
