# N1301. A cancellation by a second number got AA, and the dose left

**Found by** an independent model's test of the clients and connectors.

**Showed.** CPOE's `A|F` was cancelled as `|F`, by PHARM with the right patient, or by CPOE with another. Each got AA.

**Cause.** A cancellation that contradicted its namesake passed for an early one of some other order.

**Fix.** Where both have the number in one series, and only the patient or only the sender differs, it is a `Mismatch`. That gets `other_order`, as it would by the order's id.
If both differ, or two namespaces do, it is another order's, and still gets AA.

**Tried, and taken out.** To let the patient be enough, whoever sends it. An independent model's test showed that one sender's cancellation then stops another's order.

**Cost.** An honest early cancellation gets `other_order` if its number so collides with an order's. It was at first kept all the same, which was [N1307](N1307-refused-cancellation-stops-its-order.md).

**Test.** `TestACancellationByASecondNumberStopsItsOrderOrIsRefused`.
