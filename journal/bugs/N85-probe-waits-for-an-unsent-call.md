# N85. A probe waited for a call that was never sent

**Showed.** By reading [N45](N45-probe-behind-a-hung-call.md), and then in the engine's tests. A register call was wrongly voided, and the proof of that
could not be read, so its next attempt went into doubt unsent. If that call was the probe's, or ahead of it in its bin, every controlled dose waited for a person.

**Cause.** Any bound call counted as one whose answer would end the probation. No answer can come to one that no shim was given.

**Fix.** Only a call that was sent counts (`wasSent` in `internal/core/engine/probe.go`). The probe is otherwise stuck, and gives up its turn as in
[C6](C6-stuck-probe-stops-controlled-doses.md).

**Test.** `TestAProbeGivesUpItsTurnIfItsCallOrOneAheadIsInDoubtUnsent`.

**Cost.** If the register also hangs, one more dose leaves, at C6's waits.

**Tests replaced.** The simulator's count of probes leaves out one whose own call is in doubt unsent, as it does one that has yet to be made.

**Reviewed.** A second model read the fix and the simulator's count. That excuses an unsent call only on the terms of one not yet made, and no longer excuses a probe behind a call that the system owes.
