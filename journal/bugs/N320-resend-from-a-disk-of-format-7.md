# N320. The resend of an order from a disk of format 7 would have been refused for good

**Found by** reading what the doors stored in format 7, before such disks could be opened.

**Cause.** Those orders have no digest of their text, so a resend is compared field by field. But the hash of an order's other numbers had changed, so any order with a filler's number would have been `taken`.
An order with no date, or with an authority that is not listed, would have been refused, though its dose had left.

**Fix.** A hash can't be migrated. If the id is held by a sending from the same door that has no digest, the door reads the message again as that build did: see [resends](../resends.md).

**Test.** `TestAnOrderFromADiskOfFormat7GetsItsRecord`, at each door.

**Not covered.** What that build took and later ones can't read to its end, such as an order of over 8 KiB or an extension that replaces another order. That gets its refusal, and the warning that the id may have dispensed.

**Second review.** A second model upgraded a real cell of format 7 and resent 15 kinds of dispensed order. Twelve got their record. The three that are not covered above now get `cannot_tell`: [N361](N361-final-answer-where-none-can-tell.md). The test fails without the old hash.

**Played again.** A list of admitted faults still had this one. A real cell of format 7 dispensed six HL7 orders: a plain one, and ones with a filler's number, no date, an unlisted authority, a start and a PID of 9 KB. After the conversion five resends got AA, and the long one got AR with `cannot_tell`. None was refused for good, and no dose left twice.
