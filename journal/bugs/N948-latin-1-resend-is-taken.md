# N948. After a conversion from format 7, a resend in Latin-1 was `taken`

**Showed.** A message with an accented letter in MSH-3, its namespace or ORC-3 had dispensed. After the upgrade, its unchanged resend got AE.

**Found by** an independent model's test of clients and connectors.

**Cause.** Formats 7 and 11 kept and hashed the bytes as they were sent, and the door's reading of the past was given the decoded message.

**Fix.** That reading is given the bytes as they were sent.

**Weighed.** The tester also saw AE once for format 7's orders from Berlin's repeated hour, with no offset anywhere. That needs a conversion within a retention of that one hour, and was left.

**Cost.** None.

**Test.** `TestAResendInLatin1GetsTheRecordOfABuildThatKeptItsBytes`, which fails without the fix.

**Later.** The repeated hour was mended too. The reading for format 7 now chooses between the two moments as that build did. `TestAResendFromTheRepeatedHourGetsTheRecordOfABuildThatTookTheLaterOne` fails without it.
