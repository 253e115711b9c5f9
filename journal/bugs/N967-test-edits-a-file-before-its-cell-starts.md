# N967. A test edited the settings before its new cell had read them

**Found** by a run of the tests on an overloaded machine.

**Showed.** `TestADeadCellKeepsNoCommandFromTheCellsAfterIt` found no act for its `settings --apply`.

**Cause.** By reading. The added cell's processes were slow to start, and so it was founded with the edited file. The command then rightly had nothing to do.

**Fix.** The test waits for that cell to list its settings before it edits the file. It asserts the same.

**Cost.** None.

**Test.** That one.
