# N3241. `forward` sticks for good at an empty 201 or 204 that is labelled `text/html`

**Promise** Each event is pushed at least once, and is accepted by "a success that names the resource in its body or `Location`, or an empty 201, 202 or 204" (docs/integration/events.md).

**Shows** with a receiver that stores the resource, and answers 201 or 204 with no body and the right `Location`, but with `Content-Type: text/html`, which is the default of common web frameworks. The first event is sent again without end. It is never set aside, so the EHR learns of no later dose.

**a0470668** delivers all. This is a regression from the fix of B190.

**Cause** `checkReceipt` tests the content type before it tests for an empty body.

**Fixed.** An independent test of that fix found it. A response with no body is no web page. `TestA200TakesAnEventOnlyIfItNamesIt` has the case.
