# N1306. A FHIR cancellation that shares only a second number gets 200, and the dose leaves

**Found by** an independent model's test of the fixes at the doors. The build before those has it too.

**Shows.** `[PLAC A, FILL F]` is cancelled as `[C, FILL F]`, where C is the canceller's own number. Or `[F]` is held and placed anew as `[PLAC A, FILL F]`, and then cancelled by a put to `/F` with no identifier.
So it goes with `[PLAC A]`, held and placed anew as `[PLAC B, A]`, if the cancellation of A names no patient.
A put to a FILL identifier with the wrong patient also gets 200, where it should be refused. The reproduction has only one of these forms.

**Cause.** By [the rules](../names-of-an-order.md) each is about another order: one's id must be among the other's numbers, and a URL gives a placer's number.

**Weighed.** To match by a shared filler's number alone. Two doses of a prescription share one, and to cancel either would stop both. Two milder widenings each stopped innocent orders: see [N1303](N1303-fhir-cannot-cancel-by-a-fillers-number.md).

**Closed** in format 13, where [one key names an order](../one-key.md), and no second number finds one.
