# N140. N129's fix made corrections in a cell whose clocks were all right

**Closed by [the second model of time](../time-by-agreement.md).** A late reading makes no correction. It widens the window by its doubt for a day, within the stated 45 s. `TestAVeryLateReadingMakesNoCorrectionAndEndsNoDoseEarly` has the reproduction, and also holds the dose against the true time. The rest of this file is about the first model.

**Showed.** In the search that found [N139](N139-long-stop-makes-up-a-lag.md), with links of up to 0.9 s: corrections of 245 to 454 ms in 3 of 1,000 histories. Doses then counted for that much over 24 hours from `admitted_at`,
and the simulator fails such a run.

**Cause.** A late reading among the only three leaves a debt, as a slow machine does. After a long stop, [N129](N129-slew-pays-a-debt.md)'s fix paid any debt of 200 ms as a correction. Only retention bounded their number.

**Fix.** That part is undone. A correction again takes a second of debt, and a second more for each that is kept.

**Test.** `TestALateReadingAfterAStopLeadsToNoCorrectionAfterTheNext`.

**Cost.** A debt of under a second is left to the slew after a long stop too. A reading among the only three that is over a second late still leads to a correction, as it did before N129,
in 2 of 3,000 such histories. The cell then did lag by that much, and the correction keeps a true day for the doses that it dated meanwhile.

**Was still open:** that last case. Doses from before the stop then count for longer, by as much as the reading was late, though no clock is wrong. `very_late_reading_test.go` shows it.
With real replicas it shows in the simulator, if three of them start on links of 1.2 s.

**No rule dates the newer doses rightly.** Take two histories with three machines heard. In one, every clock is right, a minute has passed, and the third's heartbeat takes 1.8 s. In the other, 58.2 s have passed,
the first two machines have jumped by 1.8 s, and the third's round trip is as long, but is all on the way out. The ticks are the same for as long as the link stays slow (`TestAVeryLateReadingLooksLikeTwoMachinesThatJump`).
Two wrong clocks must expire nothing, so the cell may count only 58.2 s, and it must serve. In the first history it therefore dates doses 1.8 s early. Each of those then either counts for over 24 hours from
its `admitted_at`, or for less than a true day. The proof does not cover the doses from before the stop.

**Four attempts** failed. None is in the code.

| Rule | How it failed |
| --- | --- |
| Believe two machines as far as the third's doubt allows. | The known test passes. But in the second history the cell is 1.8 s ahead, so every dose ends that much early. |
| Leave a debt that a late reading could explain to the slew. | The known test passes. But a dose that was dated during the lag ends early: `TestADoseThatALateReadingDatedCountsForAWholeDay`. |
| With only three heard, don't tick while a reading has over a second of doubt. | Three replicas on links of 1.2 s serve no order in the simulator. With a bound on the wait, that link would outlast it. |
| Let a correction shelter only what was dated since the debt arose, as far as three uptimes bear out the time since then. | A moved dose ends early, as below. |

The last came closest. The older doses ended on time and the newer kept their day. In 2,000 random histories of two wrong machines and late readings, it ended a dose early in none in which the present code does not.
But a move is refused by where the source's window begins, which such a correction no longer shifts. A slow machine held a cell back by 20 minutes, a dose left, and the time was made up. The hospital could then move at once, and
the dose had stopped counting before its day was over (`TestADoseThatWasDatedWhileTheSourceWasHeldBackCountsForAWholeDayWhereverItsHospitalIs`, which passes without the attempt).

That could be mended too, but all that reads a correction takes it to shelter everything before it: moves, the audit, the serial check, and `TestTwoWrongMachinesEndNoDoseEarlyWhoeverComesAndGoes`, which the attempt fails for that reason.
It takes four new fields of the state, and a first draft ended doses early in 2 of those histories, because it noted a time just before a slew and not just after. That is too much risk for a second or two on the safe side, and the newer doses would remain.

That search reads a machine 1.8 s lower from one tick to the next, while two others go wrong. The present code then ends a dose over 1 s early in 65 histories, over 3 s in 5, and over 5 s in none. Some were traced later, and none is
[N63](N63-fast-leader-speaks-for-a-peer.md), since that search never reads a right machine too high. In each of those, a right machine's reading was too low by its delay, and that much was later taken for time that had passed.

- In 18 of the 65 the dose had been dated to within a second. One way to that needs no reading to fall, and real readings do it: see [N193](N193-two-jumps-as-a-link-mends.md). An attempt at that bug left 13 of the 18.
  Those that were read have readings that fall. Under one leader with a right clock a real reading does not fall when its link turns slow. It can when the leader changes, and that was not played with real readings.
- In the other 47 the dose had been dated while the cell lagged by over a second. In the simplest, a slow machine held the cell back for a minute, in a tick that also read a right one 1.8 s low. The cell noted a debt of 58 s,
  and took the other 2 s for new time when the silent machines returned. That dose lost 2 s of its true day, though it counted for 58 s more than a day from its `admitted_at`. Real readings are that low after a stop, as above,
  but this was not played with them either.

**Reviewed.** A second model found by reading that a debt which is left to the slew can't fail `checkTime`, which allows a thousandth of the time for which the cell has run.

Another read the fourth attempt's code and the account of the other three, ran none of them, and sees no small fix left. The newer doses can't be mended, as the two histories show. The older ones can be only by a correction that
shelters some doses and not others, which is the fourth attempt, and every reader of corrections would have to learn of it. The error is a second or two on the safe side.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). With right clocks on links of up to 2 s, no dose of 2,000 histories counted over 6 s too long. Pauses of real replicas for up to 30 s lengthened no window by a second.
