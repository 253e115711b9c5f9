# B180. `upgrade` overlooked spares

**Found by.** An independent test of a0470668.

**Showed.** The cell was raised while its spare ran the earlier build. The spare later took a name, and ended at each start.

**Cause.** A spare stated no versions.

**Fix.** A machine's word has its versions. A spare that is in touch holds back a raise that it lacks. A silent one does not, since it may be lost for good, but it gets no name until it has the cell's version. `upgrade` and `status` name it.

**Test.** `TestASpareOnAnOlderBuildHoldsBackTheRaiseOrGetsNoName`, and `TestFreshSeedsWithSparesAndUpgrades`.
