# B191. `forward` told the EHR that a removal was of nothing

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** A removal that gave its prescription as `order_id` was a dose, and was pushed with an amount of 0, dated when it was reported.

**Cause.** The event had only the request, so its reader guessed the effect from whether an order was named.

**Fix.** A fact's event keeps its notes, and the reader goes by the effect and the prescription there. An event of format 13 has none, and is read as before. See [what a number names](../what-a-number-names.md).

**Test.** `TestTheEventsTellOfEachDoseOnceWhateverItsRemovalNames` and `TestARemovalIsToldOfByItsEffectAndItsOwnTime`.
