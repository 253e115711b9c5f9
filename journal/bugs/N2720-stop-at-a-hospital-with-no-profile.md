# N2720. With no profile, a stop was acknowledged and its prescription stayed active

**Showed.** The JSON door takes prescriptions at any hospital. Where there was no `profile`, an HL7 DC of one got AA with `no_order`, a FHIR stop got 200, and the next dose left. A hold was refused.

**Cause.** The doors took a hospital's setting for proof of what an id is, as in [N2660](N2660-stop-with-a-parent-is-lost.md) they took a message's word.

**Fix.** Every hold and stop at those doors can reach a prescription. The profile and ORC-8 say only which is tried first. With no profile, a stop that finds neither is kept for terms that come later, as it is with one.
That costs a docket, and a line of the trail, for each cancellation of an id with no order. A hold that finds neither is refused as before, and stores nothing.

**Not chosen.** Taking an order's `prescription` for its course would have stopped its doses with no docket. But a cancellation is kept for a retention, and a prescription for up to a year.

**Also.** A cancellation's MSH-7 and ORC-9 are now read at every site, so they count toward its limit. In the test of that limit 128 fit, where 129 did.

**Test.** `TestAWithdrawalReachesAPrescriptionWhereThereIsNoProfile`, at both doors.
