# B148. A removal counted under another patient's prescription

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** A's prescription and B's order were both 1001. A's removal gave 1001 for both, and counted under the prescription of B's order. A then got a dose too many, and B one too few.

**Cause.** The removal took whatever order had its number, and counted under whatever prescription had its number, with no look at the patient or the drug. It cancelled that order too.

**Fix.** Its admission decides once whether the order fits, and stores that. It counts only under terms that fit, and one that comes before the terms is judged when they come. Its record says which. See [what a number names](../what-a-number-names.md).

**Test.** `TestARemovalCountsOnlyUnderItsOwnPatientsPrescription`, and `TestFreshSeedsWithSharedNumbers` with its planted bug.
