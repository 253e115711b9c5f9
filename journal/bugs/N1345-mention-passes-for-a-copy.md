# N1345. An honest response that named an earlier call was taken for a copy

**Found by** an independent model's test of the core.

**Showed.** With no fault, on the socket that had carried the named call. A 409 with `lastDispense` raised a false `performed_twice`. A 429 with `busyWith` was dropped, and its dose waited for a person. A cached read was dropped, and its order failed.

**Cause.** A socket took any earlier call's id, anywhere in a body, for the mark of a copy. [N1103](N1103-response-crosses-to-another-socket.md) had mended just that for the instance, but the socket judges first.

**Fix.** Both go by the same places. A socket also takes an earlier call's response for a read of the same URL. That may be a copy all the same, with the true response behind it, so the socket is then replaced.

**Cost.** A vendor that names other calls in the very member where it names this one still gets doubts.

**Tests.** `TestARefusalMayNameAnEarlierCallOfItsSocket` and `TestACachedBodyAnswersTheSameReadOnTheSocketThatFilledTheCache`.
