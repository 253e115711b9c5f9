# N1344. An error that had every member of a success was a release

**Found by** an independent model's test of the clients and connectors.

**Showed.** A cabinet answered 200 `{"success": false, "error": "drawer jammed", "id": 0, "onHand": 0}`. The order was `dispensed`, billed and registered, with no dose.

**Cause.** [B67](B67-error-becomes-a-release.md)'s fix let a whole reply outweigh an error. A server that sends one typed struct always has a whole one.

**Fix.** A body that reports an error matches a reply with no `when` only if that has no constant true, and either has a constant false or quotes the vendor's own true or false.

The first form of this overlooked an application whose reply quotes `"status": "failed"` as text, which would have been a doubt. So a pointer into the member that reports the error counts too: `TestAReplyMayQuoteTheMemberThatTellsOfAFailure`.
An independent model's test of it found three more honest doubts: `"success": false` for a reply with `released = false`, an `error` with the code 200, and a warning under `errors`.
Each makes its reply again: `TestAnErrorMakesAReplyThatSaysNoAndAWarningOneThatSaysYes`.

**Not chosen.** To count zero as no value. A jam may come with a request's id and the bin's true count.

**Cost.** A vendor that puts a mere warning under `errors`, with no severity, now needs a `when`. Until it has one, those calls are in doubt.

**Test.** `TestAnErrorWithEveryMemberOfAReplyMakesNoneUnlessTheReplyQuotesItsVerdict`.
