# N157. Disks that held every order gave way to fenced ones that had forgotten some

**Showed** in the simulator, on review of [N131](N131-disks-of-two-histories.md). Three disks were restored and vouched for, and the cell was fenced. After a power cut, two of those started beside
a blank one and the two current ones. A current one stopped, with the error for which the runbook says to start on an empty folder.

**Cause.** `givesWay` kept the side with the later time. A fenced cell's time runs on, though it serves nobody.

**Fix.** The side with the higher position stays, and time only breaks a tie. Lifting a fence skips over a million positions, so a recovered cell still outranks the history that it lost.

**Test.** `TestDisksThatHoldAnOrderDoNotGiveWayToFencedOnesThatForgotIt`. The cell then serves the order from the current disks, with no replay.

**Cost.** The error's last words have changed.

**Reviewed.** A second model read the comparison, and played no case. It is a total order, so of two sides exactly one gives way, and a trusted replica never does.
A third played 20 cases in the simulator, with the replicas in five arrangements: two current disks against two fenced ones or one, one against two, and two of a recovered cell against two of the history that it lost.
The right side stayed each time, and each order was released once.
