# N45. A register that merely hung got a second probe

**Showed.** By reading [C6](C6-stuck-probe-stops-controlled-doses.md), and then in the engine's tests. The register hung with an earlier order's call
out. The probe was for the same bin, so it released its dose and waited behind that call. After 6 s one more controlled dose left, though no reply was
lost and nothing had restarted.

**Cause.** Any wait in a lane counted as being stuck on something else, even a wait for the probed system itself.

**Fix.** A call that was [sent](N85-probe-waits-for-an-unsent-call.md) ahead of the probe's, and has had no bad reply, stands for the probe's own (`outOrAhead` in
`internal/core/engine/probe.go`). The turn then passes only as it would for that one: after a restart, or after 16 voids.

**Test.** `TestAProbeThatWaitsBehindACallToTheHungSystemKeepsItsTurn`. `TestAProbeGivesUpItsTurnIfTheCallThatItWaitsBehindWillGetNoAnswer` holds what
must not change. The simulator's count of probes no longer excuses one that waits behind such a call (`holdsUp` in `internal/lab/sim/probation.go`), unless
that call has been void, or a restart may have lost it. With the fix taken out, which is now a planted bug, it fails `TestAProbeThatWaitsBehindAnEarlierOrderOfItsBinIsTheOnlyOne`.

**Cost.** Without `settle`, if only the reply to that earlier call is lost, controlled doses wait as they do when the probe's own is
([A6](A6-restarted-register-is-never-asked.md)).

**Reviewed.** A second model tried, in the engine, to make the next probe wait behind the call that a restart had lost. An order of that bin is held before its
dose leaves, and the turn went to another bin's. Voids and `total` ordering were only read.
