# B153. A refused resumption changed the terms

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** A held prescription was put back as active, with 4 tablets for 1 and the hold's own time. It got 422, and the quantity was 4.

**Cause.** The door looked for the tie in the answer, after the change was committed.

**Fix.** The rules find it as they merge, and their refusal undoes the whole message. See [what a number names](../what-a-number-names.md).

**Test.** `TestAResumptionThatIsRefusedChangesNoTerms`.
