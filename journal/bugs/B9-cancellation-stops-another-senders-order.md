# B9. One sender's cancellation stopped another sender's order

**Showed.** CPOE's order 1001 waited. THEATRE's 1001 was refused as taken, so THEATRE cancelled it. That got AA, and CPOE's order failed.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** An order's identity had its sender, and a cancellation's particulars did not.

**Fix.** The particulars have the door and the sender, or a FHIR identifier's assigner. If either side lacks a namespace, the two must share a name, as namespace or as sender. One function, `areOfTwoOrders`, compares a cancellation with its order, an order with the cancellation that overtook it, and two such cancellations.
A name may leave out parts of the other, so `EPIC` now cancels an order of `EPIC^1.2.3^ISO`.

**Weighed.** To put the sender in the namespace's place, with the library's comparison one by one. Then `cpoe` could not cancel its own `1001^EPIC` with a bare number. Hence `App.Contradict`.
To compare at the door needs no version, but the order may arrive between the read and the cancellation.

**Cost.** It waits for `upgrade`. Another application must name the order's namespace or sender to cancel it.

**Test.** `TestACancellationStopsOnlyItsOwnSendersOrder` and `TestAnotherAssignersNumberCancelsNothing`. The first fails without `App.Contradict`, and the second without the assigner.
