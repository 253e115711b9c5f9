# N66. The load's history fell behind a wall clock that gained

**Showed.** On a virtual machine whose wall clock gained 5 ms a second, the audit of `chaos --floods 30s` reported three orders out of real-time order. The load's history had answers that came up to 122 ms before the formulary's call for the same order.

**Cause.** The load counted on the monotonic clock from its start, and the other clients and the stand-ins went by the wall clock.

**Fix.** The history adds what the wall clock has gained. It still ignores a clock that is set back. No rule of the audit changed.

**Test.** `TestTheHistoryFollowsAWallClockThatGainsAndNotOneThatIsSetBack`.

**Cost.** On such a machine an attempt seems longer by what the clock gained during it.
