# N2043. A stand-in kept its name when its log was replaced

**Found** by an independent model's [test](../test-of-voids.md).

**Showed.** A copy of a log, or another controller's, was moved into a stand-in's folder. If it was no shorter than the last, the name stayed.

**Fix.** The log's inode is part of the name. A log that is overwritten in place by one that is no shorter still keeps it.

**Test.** `TestAStoreKeepsItsNameOnlyThroughARestart`.
