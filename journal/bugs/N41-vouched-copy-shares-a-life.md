# N41. A machine whose disk had been copied came back trusted, and the cell forgot an order

**Showed** in the simulator, on review of D2. A replica's disk was copied to a new machine and truly vouched for. That machine acknowledged an order
with two others. The first machine came back with the remaining two, and the cell was fenced for what it had lost.

**Cause.** A vouch kept the disk's life, so the two machines had the same one.

**Fix.** A vouch takes a new life, which counts at once (`takeVouchedLife` in internal/core/replica/life.go). It rises by less than a claim does,
so a wrong vouch displaces no machine that has rejoined. A vouch waits for no peer, so the first machine can still make a majority with two
that have both been away since the vouch. Nothing that those three hold could tell them, and the runbook says to wipe it.

**Test.** `TestAMachineWhoseDiskWasCopiedAndVouchedForCountsForNothingWhenItComesBack`, with both ways to vouch.

**Cost.** None.

**Reviewed.** A second engineer read how the new life meets claims, messages in flight and a crash before the marker is written. In the simulator, three replicas
were vouched for five times over, in both ways, with power cuts 1 ms to 1 s after each but the last. They then served, and the other two rejoined. The older tests
that were rearranged check all that they did.

A third engineer played the case of two that were away since the vouch, and sees no fix. Those three hold and hear exactly what they would if the other two were merely
cut off, and then they must serve. A shim has seen the lost history, so the cell is fenced and no second dose leaves:
`TestAMachineThatMeetsOnlyReplicasWhichMissedTheVouchForItsCopyReleasesNoSecondDose`.

**Still open:** in that case the cell does forget an acknowledged order, and waits for a person to replay the logs. Every vouch was true and only one disk went back, so it is within the
faults that the cell is meant to survive. A fourth engineer played it again, and agrees that no rule can tell it from a partition: to refuse it, either a vouch would have to wait for
three peers, which is what it exists to avoid, or three trusted replicas could not serve. `copied_machine_comes_back_test.go` shows it.
