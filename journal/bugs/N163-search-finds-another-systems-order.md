# N163. A FHIR search showed another sender's order as its own

**Showed.** In a test of the door. An order was placed over FHIR with the identifier `o_1` and no system. A search for `urn:theatre|o_1` found it, dispensed, though a create with that identifier is refused as taken.
A search for `|o_1`, which asks for no system, found an order that had one.

**Cause.** A missing system matched any, as it does for a resend through another door.

**Fix.** An order that was placed over FHIR is found only under the system that it was placed with, or by its bare id.
One from another door still matches if either has no namespace. Its resend over FHIR gets 200, and a client that then found nothing would order the dose again.

**Test.** `TestASearchFindsAnOrderOnlyUnderASystemThatItsResendCouldHave`.

**Cost.** None.

**Reviewed.** A second model held the search against `sameOrigin`: it hides an order only where a create with that identifier is refused as taken.
An escaped bar and a system in other capitals were run, and held. No test was replaced.

A third model placed 30 orders at a real cell, by each pair of five doors and systems, and searched for each under three systems and its bare id. No dose left twice, and no search hid an order from a sender whose create had got 200 or 201.
But a search looked only at the first sending. So an order that came through another door with no namespace was found under any system, even after a resend under one of them had made the others' creates `taken`:
[N178](N178-search-overlooks-a-resend.md).
