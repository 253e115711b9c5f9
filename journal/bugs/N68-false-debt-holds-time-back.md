# N68. A fast machine's false debt held the cell's time back

**Closed by [the second model of time](../time-by-agreement.md).** There are no debts. The time is found afresh at each tick. `TestADoseEndsItsDayOnTimeThoughAFastMachineLeavesAsTwoReturn` is the reproduction, with a small gain added as a second case. The rest of this file is about the first model.

**Showed.** In the simulator, at seeds 263440836589795 and 160840641070949 of 89678f9: "cell a lets 1.026s age nothing, though it could tell that they had passed". Doses counted for
longer than their day, and never for less.

**Cause.** While a fast machine is among the only three that are heard, the cell notes a debt, since two slow ones would look the same. It took that one debt off the claim of every machine
that returned. If the debt was false, they claimed too little, began 500 ms in arrears, or had to start afresh. The wall clocks made up the loss as a correction, which ages no dose.

**Fix.** Each of the ten trios of machines keeps its own account of what a silent machine is owed, and the time moves by no more than each trio allows (`engine/trio.go`). The right trio's
account is true, so it alone prevents [N55](N55-false-debt-hides-a-true-one.md), whose second kind of claim is gone. A trio's account is written off if one of it returns over 10 s short, beyond drift.
A smaller shortfall proves nothing, since a jump of the leader's can put a tick that far ahead ([N54](N54-short-jumps-add-up.md)).

**Test.** `TestAFalseDebtDoesNotHoldTheTimeBack`, and in the simulator `TestAFastCounterAmongTheOnlyThreeDoesNotHoldTheTimeBackWhenOthersReturn`. Both seeds pass, with no correction.
`engine/uptime_search_test.go` plays random histories of two wrong machines. Of 3,000 with fast ones, 1,644 held the time back needlessly before, and none now. Of 3,000 with any faults, none ends a dose early.

**Cost.** A field of the state takes the place of another. An account holds while at most two machines go wrong during one replica's absence.
With three, of which one jumps in the very tick in which that replica returns, a dose could age by the lesser of that jump and the debt, though the other two are only just over 10 s short.

**Tests replaced.** `checkCorrections` fails the run again. It excuses only the time that is hidden as below, which it reckons from the log's ticks and the machines' true gains (`sim/hidden.go`).
A correction may pass that by 500 ms, for readings that came late. `false_debt_test.go` looked only for the old excuse.

**Was still open:** a part that no rule can mend. A fast machine gains X among the only three, and is gone when others return, after a stop of about X or more. Doses then count for longer by X, or by the stop if that is less.
The ticks are the same if that machine was right, its two companions stood still for X, and those of them that stayed have now jumped. No time has then passed since the last tick, and to count any would end a dose early.
`TestAFastMachineThatLeavesLooksLikeTwoSlowOnesOfWhichOneJumps` plays both, and `fast_machine_leaves_test.go` is expected to fail.

**Reviewed.** A second model tried drift, and one wrong machine then ended a dose early: see [N114](N114-drift-writes-off-a-true-debt.md). The cost of three wrong machines was understated, and is corrected above.
The check of corrections excused any gain of a machine that two ticks did not share. It now excuses only a gain among the only three, by a machine that has left, and not if the stop was far shorter:
`TestOnlyAGainThatCouldBeADebtExcusesACorrection`. It passed 120 runs in which one or two fast machines came and went, of which 36 made a correction. Apart from that excuse it is as it was before N68 was found.

The proof holds. It does not cover a fast machine whose wall clock is mended before it leaves. To cut each account to what three wall clocks bear out was tried for that, and put the cell's time two hours ahead:
they also deny a true debt once it has been paid, and the silent machines have still counted it.

A third model checked the narrowed excuse by reading, and ran its test. With no fast machine it excuses nothing, and the check is stricter than it was while N68 was open, when any fast counter excused any length.
It also excuses what two fast machines gain among four, since those and the silent one might be the right three.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). It ran this bug's test, and made the simulator fail any correction that two wrong machines bring about. Two counters could: see [N291](N291-two-counters-pass-for-a-step.md).
