# N870. A reworded assigner defeated a FHIR cancellation

**Showed.** A cancellation had its order's id, patient and `assigner.reference`, but another `assigner.display`. It got 422, and the dose left. [B9](B9-cancellation-stops-another-senders-order.md)'s fix brought this in.

**Found by** an independent model's test of the doors' fixes.

**Cause.** The assigner's reference, identifier and display were parts of one name, and one side could only leave parts out.

**Fix.** The reference, and the identifier with its system, are now each a name too. One shared name is enough. A reference to a contained resource is not one, since any sender may have `#org`.

**Weighed.** To let any shared part do. Two organizations with the display "Pharmacy" would then cancel each other's orders.

**Still refused.** Two sides with nothing to compare: only a system against only an assigner, or only a display against only a reference. They get 422, and the dose leaves, where 3db4aa1d stopped it.
Two senders' orders of one number for one patient look just the same, so to cancel would bring B9 back.

**Cost.** An order with an assigner stores up to 50 more bytes.

**Test.** `TestOneReferenceOrIdentifierNamesAnAssigner`, which fails without the fix.

A later test found two more cases, both open. A reference that has gained `/_history/2` is taken for another's, where 3db4aa1d cancelled: cutting there should mend it.
And two senders that are each `Organization/1` cancel each other's orders, though their identifiers differ. `assigner-is-named-in-another-way.py` is expected to fail.
