# N109. Without `--whole-since`, `unfence` dropped an old owed bill in silence

**Showed.** In a review of [N51](N51-old-forgotten-order-is-never-billed.md). The command exited 0, and a fence can't be lifted twice. An operator who did not know how long billing had been away lost the bill for good.

**Cause.** Lines that were older than retention, and than the flag, were not looked at.

**Fix.** The command reads those of the orders that the cell has forgotten. If one owes a call, and that system's log reaches back so far, it refuses and names the flag.

**Test.** `TestAnOwedBillThatIsOlderThanRetentionIsNotDroppedInSilence` and `TestOldOrdersThatOweNothingHoldUpNoReplay`.

**Cost.** A refusal that `--despite billing:old` passes over. A page of attempts has the field `fenced_at`. On empty disks, logs that go back far beyond retention take longer to read.
An application that declares no `Recovery.Owes` gets no such sign.

**Reviewed.** A second model read it against the ordinary recovery. It looks only at lines that are older than retention, so bills that were pending at the loss do not raise it. It did stop the simulator: see [N125](N125-simulated-operator-gives-no-word.md).
