# N148. A probe with two calls to make never made way

**Showed** in the search of [N147](N147-started-call-stays-held.md). A task with two calls to a system on probation became its probe by acting at another system, and then waited in a lane behind an
earlier task. That one was held back for the probe. Nobody called the system, which was well, and nothing moved while the earlier task's deadline was still to come.

**Cause.** A probe that is stuck gives up its turn, unless another of its calls needs a system that is out of reach. A system that waits for a probe counted as such, even if this was the probe.

**Fix.** A system that only waits for this very task to ask it does not count (`findsSystemAway` in `internal/core/engine/probe.go`). One that the task has asked, and that is silent, still does.

**Test.** `TestAProbeWithTwoCallsToItsSystemMakesWayForTheTaskAheadOfIt`, which fails without the fix.

**Cost.** The engine decides otherwise, so this needs format 10.

**Reviewed.** A second model hung the register, with billing not deferred, in 1,200 random runs of the pharmacy. Billing was well, on probation, hung or flapping. No second controlled dose left unless the cabinet
lost a reply or its epoch. That case showed [N167](N167-second-probe-while-the-cabinet-settles.md), which is older than this fix. The fix reaches the pharmacy too: a probe of both billing and the register that is in doubt at the cabinet used to keep its
turn, and now makes way like any other. The two `TestAProbeOfTwoSystems...` tests hold that. No test was replaced.
