# N945. An MLLP reply that was read in part hid an interaction

**Found by** an independent model's test of the clients and connectors.

**Showed.** A formulary continued a long list in an ADD segment, or gave its own code as a CWE's alternate. Both drugs were dispensed.

**Cause.** Only OBX segments were read, and only the first component of each repetition.

**Fix.** An ADD is joined to the segment before it. To refuse it would fail every order of a drug with many interactions. An ACK with a DSC is not final, so it answers no call.
Alternate codes make a list of their own, `NAME_alternates`, which the pharmacy reads as [further spellings](B7-padded-code-hides-an-interaction.md). To add them to the first list would give another application each item twice.

**Tests.** `TestAnACKMeansTheSameHoweverHL7SpellsIt` and `TestNoPaddingOrNameBesideACodeHidesAnInteraction` fail without the fix.

**Cost.** Alternate codes count only after `upgrade`.
