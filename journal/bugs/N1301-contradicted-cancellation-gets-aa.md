# N1301. A cancellation by a second number got AA, and the dose left

**Found by** an independent model's test of the clients and connectors.

**Showed.** CPOE's `A|F` was cancelled as `|F`, by PHARM with the right patient, or by CPOE with another. Each got AA.

**Cause.** A filler's number was taken for its placer's own. And a cancellation that contradicted its namesake passed for an early one of some other order.

**Fix.** Where both have the number in one series, the patient is enough, whoever sends it. If only the patient differs, or the sender does and no patient is named, it is a `Mismatch`, and gets `other_order`.
If both differ, or the namespace does, it is another order's, and still gets AA.

**Cost.** An honest early cancellation is refused if its sender has given the same filler's number to another patient. It is kept all the same, so its order does not leave.

**Test.** `TestACancellationByASecondNumberStopsItsOrderOrIsRefused`.
