# B202 and B229. One hospital's incidents stalled the whole cell

**Found** by an independent test of a0470668.

**Showed** with a backlog of returns of unknown doses. At 4,096 incidents each cost a replica 3.6 ms, against 0.4, and most other hospitals' orders were refused or slow. After a short overload, a ward's mix stayed at a tenth of its load (B229).

**Cause** Incidents were one list, made for rare proofs against a system. Movements fill it, and each admission, resend, read and cancellation walked it on the engine's thread.

**Fix** The ledger keeps three views, none of them saved: the proofs, each task's incidents, and each hospital's raised ones. What runs for each task looks only at the first two.
A replay's bound now counts only proofs too, so incidents that moves have brought no longer make a restore impossible (B203).

**Test** `TestWhatEachTaskAsksLooksAtNoOtherRaisedIncident` and `TestTheViewsAreAlwaysThoseThatARestartWouldMake`.
