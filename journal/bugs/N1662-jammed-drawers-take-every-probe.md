# N1662. One cabinet's jammed drawers failed every hospital's controlled doses

**Found by** an independent model's check of clients' records under faults.

**Showed.** One hospital's controller dropped the calls for a controlled drug, and answered all others. The register's shim was restarted. Of another hospital's 41 controlled orders, 9 failed in one run and all in another.

**Cause.** A probe [yielded](../a-probes-own-trouble.md) only if its cabinet instance was stalled, and any good reply ends a stall. So the probe only passed its turn, at doubling waits, to the oldest order, which was often its own hospital's.

**Fix, in part.** From library 2 a probe that has been in doubt for a call's time, at one of several instances, makes way for the hospital that the register served last. That is [B60](B60-one-facilitys-refusals-stop-all.md)'s rule for a first refusal.
In the same run all 41 are dispensed within 1 s. If the controller has `settle`, all are dispensed too, but the longest waited 14 s, since a probe keeps its turn while the answer to a question may be on its way.

**Cost.** One more dose in a turn may need a register that is away. Once that dose has left, its order keeps the turn until the register answers.

**Test.** `TestAProbeInDoubtAtACabinetThatAnswersOtherCallsYieldsToTheHospitalThatWasServedLast`.

## Still open

The hospital that was served last may be behind the same controller, or order no controlled dose. And if a hung controller's `timing.call` is over the deadline, its probe is not in doubt before the others fail.

| Option | Why not |
| --- | --- |
| Yield to any order of another instance | Two such controllers would hand the turn to and fro, with a dose in doubt every 3 s. |
| Yield to any instance that has no doubt | One old doubt that waits for a person would bar a well cabinet. |
| Count the probe's hospital among those that the register refuses | After one lost reply, that hospital could no longer take the turn from a hung cabinet, which would bring back [B59](B59-hung-cabinet-takes-every-probe.md). |
| Yield after the register's call time, in doubt or not | A cabinet that is only slow would release several doses while the register is away. |
