# N1342. A copy of a 429 voided the call that its station was busy with

**Found by** an independent model's test of the clients and connectors.

**Showed.** A 429 said `{"reference": A, "busyWith": B}`. A gateway brought a copy on B's socket. B was voided and made again, and two doses left.

**Cause.** [N1103](N1103-response-crosses-to-another-socket.md)'s fix let the place decide whether a response is another call's, but took it for this call's wherever it named this one.

**Fix.** The places that are already known decide both ways, before any is learnt from the response. Where none is known, a body that names this call is still refused if it has just been taken, to the byte, for another's.

An independent model's test of this showed that a vendor's second place was then never learnt, so each `{"rejected": B, "message": "busy with A"}` was a doubt.
So a response that names both calls is the other's only while that one lacks its own: `TestAResponseThatNamesBothCallsIsThisOnesOnceTheOtherHasHadItsOwn`.

**Not chosen.** To learn the places that name other calls too. One `message` may name its own call in a success and another in a refusal, and each success would then be a doubt.

**Cost.** A doubt, if a vendor puts the id of another call that is still out where it usually has this one's, and this one's in a new place.

**Test.** `TestACopyOfARefusalDoesNotVoidTheCallThatItsStationWasBusyWith`.
