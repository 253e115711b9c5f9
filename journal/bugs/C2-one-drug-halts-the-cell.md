# C2. One drug that got no answer halted the cell

**Showed.** `one-unanswered-drug-halts-the-cell.py`: the formulary, or billing, dropped the calls about one drug and truly said "void". After 2,200
such orders every hospital got 503.

**Cause.** Each order raised `repeated_voids`, and 2,048 open incidents halt a cell. The retries also took every turn on probation.

**Fix.** As in [C1](C1-voided-call-stops-every-dose.md), voids raise nothing and retries use up no turn. A void ends the probation of a system whose
calls are all read-only, since first attempts about that drug would otherwise take the turns. A resumed order's call leaves the drain window after
three voids, or 16 such calls would stop the drain for good. If it is the register that drops its probe's call, the probe gives up its turn after 16
voids.

The tenants' queues of parked orders now take turns from the one that was last served. With two queues the same one got every probe.

**Test.** `TestAHospitalWhoseCallsBillingDropsDoesNotTakeEveryProbe`.
`TestOthersAreServedWhileASystemDropsEveryCallAboutOneDrug` in the simulator, for each system.
`TestCallsThatBillingAlwaysDropsDoNotStopTheDrain` and `TestAProbeWhoseCallNeverGetsThroughGivesUpItsTurnInTheEnd`.

**Cost.** A register that voids every call gets one more dose about every three minutes. One that drops only its probe's drug holds back controlled
doses for that long, since the cell can't tell the two apart.

**Still open:** While nearly all orders are for the drug that billing drops, they take its turns on probation, and other orders' bills are late. Their
doses are released. Over HTTP, calls that are always dropped also take their share of the sockets.

**Reviewed.** A second engineer found no harm in a void ending a read-only system's probation, since that holds back no dose that another system
should. What is still open was not fixed: to probe oftener keeps more orders in memory when billing really performs nothing.
`dropped_bills_take_the_turns_test.go` shows it. From reading, an order whose bill is always dropped also stays in memory, within its hospital's share.
