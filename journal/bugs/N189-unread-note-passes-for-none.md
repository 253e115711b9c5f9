# N189. A note of divergence or damage that could not be read was taken for none

**Showed.** While read errors were injected at each step of a replica's start, it went on past one on `DIVERGED` or `DAMAGED`. Those disks had no such note, so no harm was seen. With one, a condemned disk would have been used again.

**Cause.** Any error in reading a note was taken to mean that there was none.

**Fix.** Only a note that does not exist is. Any other error ends that start, and leaves the disk as it is.

**Test.** `TestANoteThatCannotBeReadIsNotTakenForAbsent`.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix. By reading, that error is not taken for damage, so the disk is not set aside, and the label is read in the same way. No further case was played. No test was replaced.
