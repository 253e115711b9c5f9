# N800. A second of lost replies could cost four

**Found by** `unidose-lab bench lost-replies`: about 4.2 s in eleven of twelve runs beside [the speed work](../speed-work.md), on 15bb5326 too. The target is 1.4.

**Cause.** A question that is repeated goes on a socket of its own, and waits there for `timing.call`. If that answer was lost too, the shim dropped each further repeat, since the question was out already.
Sixteen such questions took every place. Our first guess, that a new connection was too idle to be judged silent, was wrong. The simulator had missed it since its systems lost replies but never an answer to `settle`.

**Fix.** A repeat recalls the try that is out, and the question goes on a new socket (`shim/recall.go`). The tries get an eighth, a quarter and a half of a call's time.
Together they count as one that was unheard, and the next has the whole time. So a slow system is still heard, and one that serves a single connection is asked on that no later than before.

| In the simulator, at 50 orders a second | The last order ends after the loss, before | Now |
| --- | --: | --: |
| The cabinet is mute for 1 s | 3.2 s | 0.7 to 0.9 s |
| For 2.5 s | 4.3 s | 1.1 s |

On real processes, at 200 orders a second on a starved machine, one run of the row took 4.6 s before and one took 1.8 s after. Its calm p99 was 0.4 s, so the target has yet to be judged on a quiet machine.

**Not chosen.** To recall only once a later call has been answered would do nothing for the register, whose one probe has none behind it. A second socket beside the first would double the connections that a vendor must accept.

**Tests.** `TestOrdersWaitLittleLongerThanTheirSystemIsMute`, and the three in `shim/recall_test.go`.

**Cost.** On probation, a system that takes over 0.4 s to answer `settle` may be asked a question three more times, and a lost first answer may be made good up to 2.7 s later.
Nothing between nodes has changed, so it does not wait for `upgrade`.
