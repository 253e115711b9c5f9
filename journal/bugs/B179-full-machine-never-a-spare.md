# B179. A machine with a full disk never became a spare

**Found by.** An independent test of a0470668.

**Showed.** It heard that its name was taken, and ended with `no space left` at each start.

**Cause.** It had to write the holders before it could erase, and its replica ended the process meanwhile.

**Fix.** If that write finds no room, a machine that is losing its name deletes its copies of executables and the mirror of its label. A replica that can't start waits a second for such news. The disk is then examined without a write that needs room.

**Test.** `TestAMachineWhoseDiskIsFullBecomesAnEmptySpare`.
