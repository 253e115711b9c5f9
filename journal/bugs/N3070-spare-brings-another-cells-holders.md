# N3070. An idle spare brought another cell's holders

**Found by.** An independent test of the cure of [the holders](../holders.md).

**Showed.** A spare was moved to another cell, or kept its folder in a new deployment. That cell's machines took its holders, and lost their names or were fenced.

**Cause.** The cure made one machine's word enough, and the file named neither deployment nor cell.

**Fix.** The file names both, and another's is ignored. So is the word of a machine that runs for another cell. Format 13's file counts beside a disk of the cell, or if it names only the cell's machines. One that an idle spare keeps from another deployment with the same names still passes.

**Test.** `TestASpareThatHasAnotherDeploymentsHoldersMovesNoName`.
