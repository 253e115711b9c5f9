# N241. A second ACK with a preliminary value was no proof of a second dose

**Showed.** This was made by the fix of [N231](N231-ref-cut-at-a-delimiter.md). A cabinet said `PERFORMED` twice, with two refs. If the second ACK had an OBX-11 of P or R, or wrote `Y^Yes`, no incident was raised, and one dose counted of two.

**Found by** the tester of N231's fix, with real processes.

**Cause.** That fix made such values unreadable. A first reply that is unreadable leaves a doubt, but a second proves nothing.

**Fix.** Only a value that OBX-11 withdraws, with X, W or D, is unreadable. An ID is read by its first component, as it was before.

**Test.** `TestAnObservationIsReadWholeOrNotAtAll` has those cases, and fails without the fix. In the tester's script every second dose now counts.

**Tests replaced.** That test had asked for a preliminary value, and an ID with further parts, to be unreadable, which was the bug.

**Cost.** It believed a preliminary no as well, which was a bug: [N248](N248-preliminary-no-passes-for-final.md).
