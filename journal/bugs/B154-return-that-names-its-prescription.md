# B154. A return that named its prescription changed nothing

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** A cabinet returned a removal under the same ORC-2. It got `unknown_dose`, and the dose stayed billed and counted.

**Cause.** A return found its dose only by the dose's own id, which no ACK gives a cabinet.

**Fix.** A course lists its latest 16 doses, and the return comes off the latest that has enough left. Doses from before format 14 are not listed. See [what a number names](../what-a-number-names.md).

**Test.** `TestAReturnThatNamesItsPrescriptionComesOffTheLatestDoseWithEnoughLeft` and `TestAReturnWhoseNumberIsOnlyAnOrdersComesOffNoOtherDose`.
