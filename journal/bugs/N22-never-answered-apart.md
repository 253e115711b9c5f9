# N22. A system that could not answer apart was never asked otherwise

**Showed.** From reading [C14](C14-endless-line.md)'s fix. A system that serves one connection, or takes longer than `timing.call` to answer, answers no question that is asked apart.
If a call's first question was lost, the call then needed a person, though its system can settle.

**Cause.** Every later question went on a connection of its own, which is closed after `timing.call`.

**Fix.** The connector says whether any byte came. A question that got none goes with the calls after its second, fourth and eighth try, and after every sixteenth (`shim/apart.go`).
An answer that begins and never ends stays apart.

**Test.** `TestAQuestionThatGetsNoByteApartGoesWithTheCallsEverMoreRarely`, `TestAQuestionWhoseAnswerNeverEndsStaysApart` and `TestAQuestionAskedApartTellsSilenceFromHalfAnAnswer`.
It has not been tried against a real system of either kind.

**Cost.** A question that stops its connection without a byte of answer delays the other calls by about `timing.call` each time that it goes with them.

**Reviewed.** A second model read the fix for a way to send a call twice, or on another epoch's connection, and found none. Only questions return, and the connection does not change within a flush. No case was run.
