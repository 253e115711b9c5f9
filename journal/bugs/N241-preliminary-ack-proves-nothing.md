# N241. A second ACK with a preliminary value was no proof of a second dose

**Showed.** This was made by the fix of [N231](N231-ref-cut-at-a-delimiter.md). A cabinet said `PERFORMED` twice, with two refs. If the second ACK had an OBX-11 of P or R, or wrote `Y^Yes`, no incident was raised, and one dose counted of two.

**Found by** the model that tested N231's fix, with real processes.

**Cause.** That fix made such values unreadable. A first reply that is unreadable leaves a doubt, but a second proves nothing.

**Fix.** Only a value that OBX-11 withdraws, with X, W or D, is unreadable. An ID is read by its first component, as it was before.

**Test.** `TestAnObservationIsReadWholeOrNotAtAll` has those cases, and fails without the fix. In the testing model's script every second dose now counts.

**Tests replaced.** That test had asked for a preliminary value, and an ID with further parts, to be unreadable, which was the bug.

**Cost.** It believed a preliminary no as well, which was a bug: [N248](N248-preliminary-no-passes-for-final.md).

**Reviewed.** A second model saw the test fail without the fix, and played sixteen kinds of ACK on real processes: before N231, before this fix, and after it. A second ACK marked P, R or I, or with `Y^Yes`, now raises the incident, and its dose counts.
They found two faults in the fix as it first landed. A second ACK whose `remaining` had further parts, as in `92^tabs`, or was marked X, still raised no incident, and its dose did not count (2 of 2; before N231 it did).
And the fix had a cost: a first ACK whose `released` was `N&Y`, or an N marked P or I, was believed again, so its order was rejected as out of stock with no doubt (2 of 2, as before N231).
The replaced test was less strict than it could be, since it dropped the cases of `N&Y` and of a preliminary N, where the bug needed only a Y to be believed.
