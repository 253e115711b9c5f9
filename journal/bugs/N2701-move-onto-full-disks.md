# N2701. `move` took a hospital to a cell whose disks were full

**Showed.** The move ended well, and the hospital's next order got 429. A large hospital's records could have used up the room that such a cell keeps for its unfinished orders.

**Cause.** Only `balance` looked at the disks, and only as it made its plan.

**Fix.** A cell's standing says that its disks are full. The mover, which all three commands use, then undoes the move. It looks before the offer, after each 8,192 records, and before the hand-over.
The engine still takes a page, since a restored cell must be able to get back records that are already its own.

**Test.** `TestNoHospitalIsMovedToACellWhoseDisksAreFull`, `TestALongCopyEndsOnceItHasFilledTheDestinationsDisks`.
