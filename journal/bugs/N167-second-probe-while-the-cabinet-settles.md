# N167. A second controlled dose left while the cabinet was about to settle the first

**Showed** on review of N148, in a random search of the engine with a register that hung. The cabinet went away while the probe's call was out, and came back after the probe's turn had run out.
If a tick came before the answer to `settle`, a second dose left, though the first was about to call the register.

**Cause.** A probe counted as stuck two ticks after its call went into doubt. Those ticks are for `settle` to answer, but they had passed while the cabinet could not be asked.

**Fix.** The latest question gets two ticks as well (`wasJustAsked` in `internal/core/engine/probe.go`). A cabinet that takes longer to settle still passes the turn on, which is the cost of [C6](C6-stuck-probe-stops-controlled-doses.md).

**Test.** `TestAProbeKeepsItsTurnWhileACabinetThatIsBackSettlesItsCall`, which fails without the fix.

**Cost.** A probe that is really stuck may make way two ticks later, or up to `timing.call` later while the cabinet is asked at every tick. The engine decides otherwise, so this needs format 10.

**Reviewed.** A second model looked for a stuck probe that now keeps its turn for good, since a cabinet that never answers is asked again and again. With one tick in 1, 3, 10, 40 and 100 counted,
it made way at the thirteenth that counted, or at the second after the cabinet's return. A tick reviews the probe before it repeats a question.
