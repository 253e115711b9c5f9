# N390. A kept connection locked out a system that allows only one

**Showed.** On real processes, over `lines` and `mllp`. A cabinet closed every connection but its first. One call was slow and was settled, and the cabinet later paused for 5 s.
No order was served in the 16 s after it woke, and by reading none would have been for ten minutes. The build before [N274](N274-shim-hangs-up-on-a-late-proof.md)'s fix served again.

**Found by** a second model's review of that fix.

**Cause.** The old connection was kept for the settled call. The shim gave that up only if the new connection went silent, as when a system leaves it in its backlog. One that is refused or closed never goes silent.

**Fix.** The end or refusal of the current connection counts as its silence does.

**Cost.** If a dial fails for another reason just after a reply on an old connection, a false void's late reply there is lost. `reconcile` still finds that dose.

**Test.** `TestAVoidedCallDoesNotBlockASystemThatRefusesASecondConnection`. On real processes the orders flow again.

**Checked** by another model, by reading. It found no error beyond that cost. Only the wait for a second answer is given up, and a call that has had none keeps its connection.
