# N1662. One cabinet's jammed drawers failed every hospital's controlled doses

**Found by** an independent model's check of clients' records under faults.

**Showed.** One hospital's controller dropped the calls for a controlled drug, and answered all others. The register's shim was restarted. Of another hospital's 41 controlled orders, 9 failed in one run and all in another.

**Cause.** A probe [yielded](../a-probes-own-trouble.md) only if its cabinet instance was stalled, and any good reply ends a stall. So the probe only passed its turn, at doubling waits, to the oldest order, which was often its own hospital's.

**A fix that was undone.** In 4e870d92 a probe that had been in doubt for a call's time, at one of several instances, made way for the hospital that the register served last. That is [B60](B60-one-facilitys-refusals-stop-all.md)'s rule for a first refusal.
In the same run all 41 were dispensed within 1 s.

An independent model's test of that fix hung the register, while the hospital that was served last ordered from an empty bin. Each order that took the turn ended as `out_of_stock` and freed it, which skipped the doubling waits.
Twelve controlled doses left in 40 s, where three had before. [N1660](N1660-dropped-probe-stops-all.md)'s fix failed in the same way, and one mending would serve both.

**Test.** `testdata/known-bugs/run N1662` shows the bug.

## Other options

| Option | Why not |
| --- | --- |
| Yield to any order of another instance | Two such controllers would hand the turn to and fro, with a dose in doubt every 3 s. |
| Yield to any instance that has no doubt | One old doubt that waits for a person would bar a well cabinet. |
| Count the probe's hospital among those that the register refuses | After one lost reply, that hospital could no longer take the turn from a hung cabinet, which would bring back [B59](B59-hung-cabinet-takes-every-probe.md). |
| Yield after the register's call time, in doubt or not | A cabinet that is only slow would release several doses while the register is away. |

**Closed** in format 13 by [each hospital's own credit](../credit.md). `TestACabinetThatDropsItsControlledDosesHoldsUpNoOtherHospital` took the place of the reproduction.
