# K13. One order left through both doors, under a key that is a system

**Fixed.** It was a known limit, and an independent test of a0470668 showed it on real processes.

**Showed.** `fhir_order_id` chose the pharmacy's number, and HL7 the placer's. One order left once under each, and a cancellation through the other door missed with a 200.

**Cause.** A system, or `ONLY`, does not say which number it is, so [the check of the keys](N2260-two-keys-two-doses.md) could not judge it.

**Fix.** At such a hospital both doors give all of a message's numbers. Admission refuses an order or a cancellation if the other door has one for that patient and drug, and the id of either is a second number of the other. Two messages that share no number can't be told from two orders. A restore forgets the numbers, and prescriptions are not compared. See [what a number names](../what-a-number-names.md).

**Test.** `TestOneOrderIsNotTakenUnderTwoIDsWhicheverDoorHasBothNumbers`.
