# S3. One forged page got all of a cell's orders refused for good

**Showed** in `forged-page-gets-every-order-refused.py`. An admin's token sent a record dated 2255, and once that expired every order was too old.

**Cause** A cell believed any page that an admin sent.

**Fix** The replica that serves a page seals all of it with its key (`internal/front/api/seals.go`). The destination's door takes it only from an unrevoked
replica of the source, and takes the seal off before the log. The mover fetches a refused page afresh, up to three times. Besides, the date of a
record from another cell now counts only against its own hospital.

**Test** `TestAnAdminsTokenCanForgeNoPartOfAMoveAndLeavesATrace`, `TestASealIsGoodOnlyForItsStatementAndWhileItsKeyIs`,
`TestWhatWasSealedWithAKeyThatHasSinceBeenReplacedIsFetchedAfresh` and `TestTheDateOfAnotherCellsRecordGetsNoOtherHospitalRefused`.

**Cost** A signature and a check for each page. A page without a good `seal` gets 400.

**Reviewed.** A second model read what an admin's token can do with true pages (old ones, out of order, or with cursors of its own choice), and the seals across a change of key or authority, and found nothing.
