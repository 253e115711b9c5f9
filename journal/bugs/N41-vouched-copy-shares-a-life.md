# N41. A machine whose disk had been copied came back trusted, and the cell forgot an order

**Showed** in the simulator, on review of D2. A replica's disk was copied to a new machine and truly vouched for. That machine acknowledged an order
with two others. The first machine came back with the remaining two, and the cell was fenced for what it had lost.

**Cause.** A vouch kept the disk's life, so the two machines had the same one.

**Fix.** A vouch takes a new life, which counts at once (`takeVouchedLife` in internal/core/replica/life.go). It rises by less than a claim does,
so a wrong vouch displaces no machine that has rejoined. A vouch waits for no peer, so the first machine can still make a majority with two
that have both been away since the vouch. Nothing that those three hold could tell them, and the runbook says to wipe it.

**Test.** `TestAMachineWhoseDiskWasCopiedAndVouchedForCountsForNothingWhenItComesBack`, with both ways to vouch.

**Cost.** None.

**Reviewed.** A second model read how the new life meets claims, messages in flight and a crash before the marker is written. In the simulator, three replicas
were vouched for five times over, in both ways, with power cuts 1 ms to 1 s after each but the last. They then served, and the other two rejoined. The older tests
that were rearranged check all that they did.

A third model played the case of two that were away since the vouch, and sees no fix. Those three hold and hear exactly what they would if the other two were merely
cut off, and then they must serve. A shim has seen the lost history, so the cell is fenced and no second dose leaves:
`TestAMachineThatMeetsOnlyReplicasWhichMissedTheVouchForItsCopyReleasesNoSecondDose`.

**What that left open:** in that case the cell does forget an acknowledged order, and waits for a person to replay the logs. Every vouch was true and only one disk went back, so it is within the
faults that the cell is meant to survive. A fourth model played it again, and agrees that no rule can tell it from a partition: to refuse it, either a vouch would have to wait for
three peers, which is what it exists to avoid, or three trusted replicas could not serve.

**Why no protocol can fix it.** Call the copy's machine 3', and its two peers 1 and 2. Machine 3 comes back to 4 and 5. If the shims are cut off or have lost their disks, which is always allowed:

- 1, 2 and 3' hold and hear what they would if 3's disk had been moved, and 3, 4 and 5 were gone for good. That is what a vouch is for, so they must serve.
- 3, 4 and 5 hold and hear what they would if 3 had only crashed, and 1 and 2 were gone for good. They are three trusted replicas, so they must serve.

No message passes between the two sides, so one of those promises has to yield. A fifth model weighed each way to make one yield, by reading, and wrote none of them into the product:

| Way | Why it is worse |
| --- | --- |
| `vouch` refuses a disk that has changed machines, unless three peers can learn of it. | With three peers there, no vouch is needed. So this refuses every volume that is attached to a new machine while two others are gone, though a moved disk is safe, and the cell stays down. It would not even find the copies: a cloned machine has the same `machine-id` and name, and a container may have new ones at each start. |
| A marker expires, and a vouch waits that long. | Three replicas that had only crashed, with the other two gone, would then wait for a person. That is a far commoner fault. |
| The shims pass on the latest lives. | They must be heard before the election, since the first entry that 4 and 5 apply makes the fork. So every election with two replicas away would wait for the shims, and the case would remain whenever those are cut off or wiped. A shim would also turn the vouched disks of a restored cell into `rolled_back` ones, so that it could be neither fenced nor replayed until all five were there. |
| 3, 4 and 5 give way by themselves when 1 and 2 return. | Three replicas would throw away their disks on the word of two. If they have served, that loses their orders instead. |

When 1 and 2 returned in the simulator, with the order in their checkpoints, nothing of theirs was overwritten. Nor did they stop, as the two sides had no majority that was sure of the fork. The cell
answered 503 until the other three were started on empty disks, as the runbook now says. The order then came back whole, with no replay:
`TestWhatACopiedMachineMadeItsCellForgetIsKeptByTheOtherTwoAndComesBackWhole`.

A sixth model finds the proof sound: each side is exactly a case that must serve. The runbook's step also worked in the simulator with the shims' disks kept. But it released a second dose if
3, 4 and 5 had served meanwhile: [N158](N158-newer-disks-lack-what-was-served.md). The standstill above is one outcome among several. If the three have run for longer, 1 and 2 stop as witnesses do.
Since [N157](N157-fenced-side-wins-by-time.md), the first machine may stop after 10 s.

## The second fix, which narrows a promise

The proof above shows that one promise must yield. We chose the vouch: "this disk is current" is no longer enough for a disk that has changed machines. The operator must also attest that the old machine has been off.
That is the first row of the table, with a flag in place of the three peers, so a moved volume can still be vouched for. **This narrows a promise.** A case that counted as within the faults, with every vouch true, is now a refusal or a false attestation.

If the word is true, the case is closed. A machine that has been off has no marker, so it returns as a suspect, and needs three trusted peers or all four. One of those knows the vouched life.

The log's head notes the machine on which the disk was last *trusted*, since that is where a marker may be. Our first thought was a file that the store writes when it opens. But the usual order is to start the replica and
then vouch for it, so that file would name the new machine already. A disk of an earlier build names none, and is noted at its first trusted write.

| What names a machine | |
| --- | --- |
| The boot's id | It would find every clone. But a reboot is the very case that `vouch` is for, so the flag would be needed always, and be typed without thought. |
| Network addresses | They differ between a service's namespace and a shell's, on one machine. |
| The firmware's UUID | Only root may read it. |
| **`/etc/machine-id` and the host name** | Either one finds most clones. A renamed host or a new container needs the flag, which errs on the safe side. |

**What is left.** A clone that keeps both passes for the old machine, and a false word can't be checked. The two older tests of the copied machine now play just that.

**Test.** The reproduction expected the copy to be vouched for while the old machine kept its marker. `TestACopyOnAnotherMachineIsVouchedForOnlyOnceTheOldOneHasBeenOff` replaces it. It plays the same faults
twice: once the vouch is refused, and once the old machine was off. Both times the cell must go on with no person's help, and release the dose once.

**Reviewed.** A second model gave a replica another host name, on a new cell and on one upgraded from format 11. The vouch was refused while it ran, while it was stopped, and after a restart there. With the flag the cell served.
After that the new name needed no flag, and the old one did. A plain reboot needed none. The test that replaces the reproduction keeps its faults and its assertions, and also counts the releases.

**Still open** is the clone that keeps both names. An independent model's test of the operator's tools played it on real processes, with the shims' disks lost, as `testdata/known-bugs/run N41` does.
The acknowledged order read 404, and its resend released a second dose. If the first machine has rebooted, both get 503.
A token's vouch now [waits for two peers](N925-revoked-token-vouches.md), which does not help, since the clone has two.

**A third look.** A file's time of creation tells a copy from its original, as it now does for [a charter](N270-blank-cell-is-founded-again.md). It was weighed for disks, and not built.
A cloned machine is copied block by block, and keeps those times, so it would mend only the reproduction, which copies files. And it would refuse the contract's plain `vouch` for a folder that was moved to a larger volume.
A clone differs from its original in nothing but its boot, and a reboot is the case that `vouch` must serve. So no fix is possible beyond the operator's word, which the command's help now asks for.

**Checked anew, and closed as a limit.** I tried to break the proof at its two premises. (1) Could the clone differ? It differs in its boot id alone, and so does the honest case of a reboot, which `vouch` exists for.
(2) Could a third party break the tie? Only one that every election waits for and that is never lost. The contract lets every shim lose its disk, so that is a keeper, which was not built.
With neither, {1, 2, 3'} and {3, 4, 5} each see just what a case that must serve sees. The proof stands. It is one sentence of the fault model, and its reproduction is gone.
