# B38. One reset connection lost a false void's late proof

**Found by** an independent model's test of the limits that the documents admitted.

**Showed.** A cabinet voided a call that was only slow. A second connection was then reset once, and the shim hung up the first. The late reply was never heard, so the second dose was not charted.

**Cause.** One failure of a new connection was taken to show that the system allows only one.

**Fix.** That now takes 16 failures with no reply on a new connection between them. It needs no raise.

**Cost.** A system that allows one connection waits about a second longer.

**What is left.** A new connection that stays silent still ends the wait on the old one, if only that has had replies. A system that serves one connection at a time shows just the same, and would otherwise be cut off for ten minutes. `reconcile` finds the dose.

**Test.** `TestAVoidedCallDoesNotBlockASystemThatRefusesASecondConnection` demanded the hang-up after one failure. It now holds both that the connection is kept, and that it is given up in the end.
