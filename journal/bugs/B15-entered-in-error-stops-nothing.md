# B15. An order that was withdrawn as entered in error, or held, still left

**Showed.** A waiting order was put as `entered-in-error`. That got 422, and its dose left. So it was with `on-hold`, and ORC-1 `HD`, `OC` and `OD`.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** Only two words at each door cancelled.

**Fix.** Every status and order control that withdraws an order cancels it, and so does ORC-5 in a change of status. A hold cancels an order that exists, for good. A hold of an id with no order is refused, and says that nothing was stopped.

**Weighed.** To refuse holds in plainer words: the prescriber does not want the dose, and it would leave. To keep a hold of an unknown id as a cancellation: an order that is written on hold and made active later, which worked, would fail.
To keep held orders and resume them is a new feature. ORC-1 `NW` with ORC-5 `HD` stays a refusal, since its AA would be read as a dose.

**Cost.** A dose that was held must be ordered under a new id. A hold takes one more read. Tests that used `HD` or `on-hold` as their example of an unsupported word now use `XO` or `draft`.

**Test.** `TestEachCodeThatWithdrawsAnOrderStopsIt`, `TestNothingElseInItsResourceDefeatsACancellation` and `TestAHoldOfNoOrderLeavesItsIDFree`. All fail on 3db4aa1d.
