# N93. After hung disks came back, orders failed in the name of a healthy system

**Showed** in 4 of 22 runs of the `hung-disks` scenario. Three disks hung for two deadlines. When they came back, orders that had waited out their deadline failed as
`cabinet_unavailable` or `formulary_unavailable`, though both systems were well.

**Cause.** Hundreds of calls were bound at once, and took up to 1.4 s to reach their system. Their lateness adds up, so the system was put on probation until its first reply.
Any probation was reason enough to blame it. This is read from the records, and the test plays the same steps.

**Fix.** A system whose epoch is open is blamed only once it has been silent, or on probation, for as long as a call may take (`toBlame` in `internal/core/engine/tick.go`).
The early probation stays, since it holds doses back from a system that may be hung.

**Test.** `TestASystemThatIsOnlySlowWithABurstIsNotBlamedForADeadline`.

**Cost.** An order whose deadline comes within `timing.call` of a system's hanging fails as `deadline`.

**Reviewed.** A second model hung or killed the formulary, the cabinet and the register in the simulator, or paused their shims, with deadlines of 5 s and 30 s, in 144 runs. Every order that failed named
that system, except with a hung formulary and 5 s. There 12 of 20 failed as `deadline`, which they had waited out, and as many do without this fix. That was [N142](N142-probe-at-its-deadline.md). `hung-disks` was not played again for this review.

**Replayed.** At 275780e, `hung-disks` held with the seeds 140240 and 140241, with 21,782 orders. A first try of each was starved and left orders unsent ([N143](N143-check-on-stolen-cores.md)), but blamed no healthy system.
