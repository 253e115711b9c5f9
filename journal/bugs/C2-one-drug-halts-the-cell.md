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

**Dropped bills.** On probation, each parked order whose bill was dropped stayed in memory, so probes were spaced up to a minute apart, and another bill waited for all of those ahead.
Now a probe that settle voids goes to the back of its queue, and the next leaves at once (`passTurn` in `internal/core/engine/defer.go`). Behind 50 dropped bills the wait fell from
1,652 s to 150 s. `TestABillWaitsOnlyACallsTimeForEachAheadOfItThatBillingDrops`, `TestOrdersWhoseProbesAreAlwaysDroppedDoNotGatherInMemory` and
`TestAProbeThatWasParkedAgainAfterAFalseVoidIsNotBilledTwice` show it. It costs a billing that settles but performs nothing one call in each `timing.call`, for each cell.
Such an order can also move with its hospital, so the proof of a false void may have to follow it.

**Still open:** While billing answers no bill at all, another order's bill waits for one `timing.call` behind each dropped one that is ahead in its hospital's queue.
Its dose is released. `dropped_bills_take_the_turns_test.go` shows it, now with 500 of them. While billing answers others, an order whose bill is always dropped stays in memory, within its
hospital's share. Over HTTP, such calls also take their share of the sockets.

**What was tried.** To let a void end the probation, as for a read-only system, took the wait behind 500 to 96 s. But a billing that performs nothing then brings the whole backlog into
memory, which `TestBillingThatSettlesButPerformsNothingIsSeldomProbed` forbids. To park dropped bills while billing is well would put them ahead of later bills, again and again.
That needs a second queue for each hospital, which moves and replays would have to carry too.

**Reviewed.** A second model found no harm in a void ending a read-only system's probation, since that holds back no dose that another system
should.

A third read `passTurn` against a false void whose proof comes while the order is parked or after it has moved. The incident is kept, even once closed, for as long as the order is, and is
taken when it is resumed. For what is still open they see only the second queue, which would change moves and replays to bring forward a bill that is late and not lost.

## A shorter wait for each probe, tried

A parked order's probe is alone at billing, so we settled it after the system's learnt patience, and not after `timing.call`. With a patience of 0.4 s the wait behind 500 dropped bills fell from 1,500 s to 203 s.
That is the same bug with a smaller factor, and it does nothing for a billing that has yet to answer enough calls for a patience, as in the known bug's test.
It also gives a billing that performs nothing seven times the calls. We expected one that comes back slower than it was to have each probe voided in its queue, but our one model of that drained as before. It was not kept.
