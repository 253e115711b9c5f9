# B141. The ledger marked skips that never were

An independent test of a0470668 found it, on real processes.

**How it showed.** A quarter of the reads of a busy bin marked a release with `skip`, the sign of diversion. Later reads did not.

**Cause.** The ledger left out an order whose cabinet call was out, and counted across the gap. By reading, it could also miss an order that came while it read its pages of records, and a removal whose effect was not yet known.

**Fix.** No release is held against the last across an open line, and a line from after the read began is left for the next read. To end the bin at its first open call would have hidden its movements for as long as a doubt lasts.

**Test.** `TestTheLedgerMarksOnlyWhatItsMovementsDoNotExplain` and `TestTheLedgerListsNeitherAnOpenCallNorALineFromAfterItBegan`.
