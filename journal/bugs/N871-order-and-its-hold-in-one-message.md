# N871. An order and its hold in one HL7 message dispensed

**Showed.** A message had an NW and an HD of one id. The hold got AE, and the dose left. [B15](B15-entered-in-error-stops-nothing.md)'s fix brought this in.

**Found by** an independent model's test of the doors' fixes.

**Cause.** A hold is made first, and learns that it has no order only after its message was judged sound. The row of the test that would have shown it had been changed from HD to XO.

**Fix.** A hold that finds no order is a flaw of its message, like any other unsupported order. The message's new orders get `not_placed`, and its resends are still known.

**Weighed.** To compare the ids within the message. That misses a hold that names the order by another of its numbers. To place the order and then hold it would race with the cabinet.

**Cost.** Unrelated new orders beside such a hold are refused too, as on 3db4aa1d.

**Test.** The rows "hold", given back as it was, and "hold of a new id" of `TestAFlawAnywherePlacesNothing`. Both fail without the fix.
