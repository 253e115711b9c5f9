# B152. A stop for another patient, or a refused one, killed a later prescription

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** B's stop of an unknown number stopped A's later prescription with that number. So did a stop that had got 422.

**Cause.** A status that came before the terms kept nothing of whose it was. The door stored it before the command that could refuse the message.

**Fix.** Such a status waits with its particulars, and the first terms take only those that fit. Every refusal comes before the write. See [what a number names](../what-a-number-names.md).

**Test.** `TestAStopThatComesFirstStopsOnlyThePrescriptionThatItFits` and `TestAStopThatIsRefusedIsNotKept`.
