# B163. A removal's quantity was misread

**Found** by an independent test of a0470668.

**Showed.** Four tablets of 2 mg were registered as 2, or as 8.

**Cause.** ZPM-10's number was paired with RQD-6's unit, and only first components were read.

**Fix.** Each amount is read with its own unit and all its wordings. Two that disagree are refused.

**Test.** `TestAMovementIsReadAsAnOrderIsOrRefusedByName`.
