# B190. `forward` takes a gateway's sign-in page for delivery

**Fixed.** An independent test of a0470668 found it: five of seven releases never reached the FHIR server.

**Cause.** Only the status was read.

**Fix.** `forward` asks for the resource back, and a response delivers an event only if its body or its `Location` names that. A web page is an outage, and an OperationOutcome with an error is a refusal.
An empty 201, 202 or 204 still counts: real servers send those, and no gateway shows a page so. A server that answers a bare 200 is now sent the event again and again, which the log says.

**Test.** `TestA200TakesAnEventOnlyIfItNamesIt`.
