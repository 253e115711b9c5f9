# N66. The load's history fell behind a wall clock that gained

**Showed.** On a virtual machine whose wall clock gained 5 ms a second, the audit of `chaos --floods 30s` reported three orders out of real-time order. The load's history had answers that came up to 122 ms before the formulary's call for the same order.

**Cause.** The load counted on the monotonic clock from its start, and the other clients and the stand-ins went by the wall clock.

**Fix.** The history adds what the wall clock has gained. It still ignores a clock that is set back, beyond giving up that gain. No rule of the audit changed.

**Test.** `TestTheHistoryFollowsAWallClockThatGainsAndNotOneThatIsSetBack`.

**Cost.** On such a machine an attempt seems longer by what the clock gained during it.

**Reviewed.** A second model read the change, and ran nothing. While the two clocks keep step the gain is cut to zero, so the history and the audit are as they were.
Once the gain has reached a millisecond, the history can still step back in two ways. While the gain is passing a whole millisecond, the noise of reading two clocks can put
a reading up to 1 ms before an earlier one. And a clock that gains and is then set back takes its gain with it, since no highest gain is kept: only a step to behind the
monotonic count is ignored. Either could raise a false alarm, or blur the order of attempts that close together. The test covers neither. The first is [N89](N89-history-steps-back.md), and is fixed. The second is meant: the stand-ins'
clocks step back too, and a history that kept the gain would disagree with their logs for the rest of the run.
