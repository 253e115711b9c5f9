# N102. A jump of two counters failed every waiting order, though all five replicas were up

**Showed** in a search for orders that fail before their deadline, on review of [C13](C13-woken-shim.md). The counters of the leader and of one follower jumped by an hour. All the orders
that were waiting failed as `deadline`, however young they were.

**Cause.** The leader takes a jump for a pause, and asks for the time afresh. It made a tick as soon as two peers had answered. If the other machine that had jumped
was one of those, the engine saw two of the only three say that every deadline had passed.

**Fix.** After a pause the leader waits for a fourth clock, if the last tick had one (`expectsMoreClocks` in `internal/core/replica/clock.go`).

**Test.** `TestAJumpOfTwoCountersFailsNoOrderWhileAllFiveAreUp`.

**Cost.** If the leader is paused, and meanwhile all but two of its peers are lost, the cell goes on one election timeout later.

**Reviewed.** A second model left three replicas in six ways in the simulator, in 48 runs: crashes with and without the leader, during a pause of all five, a power cut, a jump, and repeated pauses. The cell
ticked again within 0.64 s and served every time. Where two were lost during a pause, that took 0.4 s longer than without the fix. A plain change of leader took no longer in the two runs that were compared.
