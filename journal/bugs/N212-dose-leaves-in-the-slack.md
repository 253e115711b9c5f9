# N212. Doses left up to half a second after their deadline

**Showed.** With a deadline of 5 s and the cabinet away for 7 s, 8 or 9 doses left 5.05 to 5.44 s after their own call to the formulary. Their records said so, and no answer was wrong. The storm's rule allows 5 s, so no run had seen it.

**Found by** the tester who checked the promises, with real processes.

**Cause.** A cell adds half a second to the deadline, so that no order fails early though its admission was dated by a time that lagged ([A14](A14-early-deadline.md)). The vote for the dose carried that longer deadline too.

**Fix.** The settings say how much of the deadline is slack, and the vote leaves that out. So in the slack an order neither fails nor calls the cabinet.
At first a probe could be asked to have half of the longer deadline left, which no order has if the deadline is half a second. Three of 500 seeds, 9103078013132 among them, showed that before it went in.

**Test.** `TestNoDoseLeavesInTheTimeThatIsAddedToTheDeadlineForLag` fails without the fix. `TestTheVoteForTheDoseHasNoneOfTheDeadlinesSlack` checks the vote.

**Cost.** The settings have one more field. An order that gets to the cabinet just after its deadline now fails, and one whose admission was dated early has that much less time to get there.
After an outage that outlasts the deadline, the first probe is often handed back, so the rule of [N177](N177-probe-is-always-late.md) now applies on quick links too.
