# N870. A reworded assigner defeated a FHIR cancellation

**Showed.** A cancellation had its order's id, patient and `assigner.reference`, but another `assigner.display`. It got 422, and the dose left. [B9](B9-cancellation-stops-another-senders-order.md)'s fix brought this in.

**Found by** an independent model's test of the doors' fixes.

**Cause.** The assigner's reference, identifier and display were parts of one name, and one side could only leave parts out.

**Fix.** The reference, and the identifier with its system, are now each a name too. One shared name is enough. A reference to a contained resource is not one, since any sender may have `#org`.

**Weighed.** To let any shared part do. Two organizations with the display "Pharmacy" would then cancel each other's orders.

**What that fix left.** Two sides with nothing to compare: only a system against only an assigner, or only a display against only a reference. They get 422, and the dose leaves, where 3db4aa1d stopped it.
Two senders' orders of one number for one patient look just the same, so to cancel would bring B9 back.

**Cost.** An order with an assigner stores up to 50 more bytes.

**Test.** `TestOneReferenceOrIdentifierNamesAnAssigner`, which fails without the fix.

## The second fix

A later test found two more cases. A reference that had gained `/_history/2` was taken for another's, where 3db4aa1d cancelled. And two senders that are each `Organization/1` cancelled each other's orders, though their identifiers differed.

**Cause.** The names had lost their kinds, so "nothing in common" stood for "different", and "anything in common" for "the same".

**Fix.** Each name keeps its kind, and the surest kind that both sides give decides: an identifier of one system, a whole URL, a reference with no server or version, and last the display.
With no kind in common the cancellation stops the order, unless it surely means an order that was refused under that id. So the fear above, that this must bring B9 back, was wrong: see [the names of an order](../names-of-an-order.md).

**Cost.** It waits for `upgrade`. An order stores about 40 bytes more for each name of its assigner.

**Test.** `TestAnAssignerIsKnownByTheSurestNameThatBothGive` and `TestTheCancellationOfARefusedOrderStopsNoOtherAssigners`. Both fail at library 1.
