# N1106. One facility's 403s stopped every hospital

**Found by** an independent model's test of the connectors.

**Showed.** A shared system answered one facility with a status that is not in `not_performed`, or over MLLP with AR. At the register, all 20 of another hospital's controlled orders failed, and would have until a person acted. At the cabinet, all 8 of its orders failed.

**Cause.** [B60](B60-one-facilitys-refusals-stop-all.md)'s fix knew only errors that void their call. After any other, the register's probe kept its turn for good. And the one call that a probation allows went to the oldest order, which was always that facility's.

**Fix,** from library 2, in `engine/owntrouble.go`:

- A probe yields on any error if its hospital was refused already. It does so on another call's error too, if it has yet to make its own. The first draft lacked that, and the probe waited 3 s behind each of its hospital's released orders.
- A 4xx is about the request, so the system's return would not bring that reply. Such a probe passes its turn, at the usual doubling waits.
- When the one call goes into doubt, for any reason, the hospitals that have had such trouble wait half a second if another has an order. So it also covers a facility whose calls are dropped in silence.
- A shim tells the cell of an AR or AE. It used to say nothing, since the reply may still follow.

**Not chosen.** To pass turns on a 5xx: a dead register behind a proxy would get doses at 6, 18 and 42 s. To report an AR as an error over HTTP is: that ends the exchange, and would fail an order whose formulary sends its AA next.
To choose among the waiting orders by hospital: what a task waits for is not saved, so a restored replica could choose otherwise.

**Cost.** A register that gives everybody errors may get one more dose, and with 4xx up to two in each turn. While the errors last, other hospitals' orders wait for up to three times `timing.call`.
At a shared billing system, other hospitals' bills are still late, though no order fails.

**Tests.** `TestOthersAreServedWhileASharedSystemGivesOneHospitalErrorsThatVoidNothing`, `TestAProbeWhoseRequestIsRejectedPassesItsTurn` and `TestAProbeThatIsDeniedLikeItsHospitalsLastCallYields`.
