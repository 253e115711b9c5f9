# T7. A burst of calls put a healthy system on probation

**Showed.** `unidose-lab sim --seed 165911806557746` failed with "formulary is on probation". Sixteen calls left within 40 ms, and two ticks came
before the first reply.

**Cause.** Every unanswered call was credited with the wait of the oldest, and with ticks of which it had seen only a part.

**Fix.** Each call counts only the ticks by which it has outlasted the system's usual time (`internal/core/engine/silence.go`). That time is learned
from replies: it falls at once, rises by one tick for each reply, and is at least two ticks. One call that has had all of `timing.call` still
suffices. The five seeds that showed the bug pass.

**Test.** `TestABurstIsNotCreditedWithTheWaitOfAnOlderCall` and `TestABurstMayTakeAsLongAsItsSystemUsuallyDoes`.

**Cost.** A hung system is found one to three ticks (0.1 to 0.3 s) later, and the doses of that time leave first. `SystemHealth` has a new field.

**Tests replaced.** `TestManyUnansweredCallsShowSoonerThanOneThatASystemIsAway` wanted 15 calls to raise the alarm at their second tick, when they may
be 0.1 s old. It now holds the new counts of ticks, as exactly.
Seeds no longer catch the planted bug "a silent system is never found to be away", since its shim soon gives up on such a system too. The scenario
`TestABusySystemThatHangsIsFoundAwayBeforeItsShimGivesUp` catches it.

**Reviewed.** A second model read the count of lateness, and found nothing. The replaced test holds its ticks exactly.
