# N250. A second reply with one bad field is no proof of a second dose

**Showed.** On real processes. A cabinet released a dose twice. Its second reply had another ref and a sound `released`, but its count of the bin was `many`, or was withdrawn by an OBX-11 of X.
No incident was raised, and the patient got 12 units against a limit of 8. The case with the X dates from [N231](N231-ref-cut-at-a-delimiter.md)'s fix. That stays, since to believe a withdrawn value in a first reply takes only one fault.

**Found by** the model that tested N241's fix.

**Cause.** A reply that the rules don't understand shows only that the call was performed (`readable` in engine/reply.go), and the cell knew that already.

**Tried.** Such a reply was weighed as it stood if it had a ref, and differed from the first. The dose then counted. But an error with a ref of its own, such as `{"ref":"e7","error":"busy"}`, then raised a false incident.
That took the number of the first repeat, so a true second release which `reconcile` later found did not count, and now never would. `TestAnErrorWithARefOfItsOwnHidesNoSecondRelease` holds that case. The attempt was not kept.

**Fix.** See [One ref, one performance](../refs.md). A reply that the rules don't understand is weighed as it stands if it leaves something to count. That holds for a first reply too, which had the same gap.

**Test.** `TestEachRefIsOnePerformanceHoweverPartialItsReplies`. The test of an error with a ref holds unchanged.

**A second model's review.** On real processes, the builds of formats 7 and 11 each stored 11 incidents, from second replies, a false void, and logs whose repeats came first or were equal. After the upgrade, `reconcile` of the same log
counted no dose again, and one more line counted once. The review found [N391](N391-log-corrects-no-incident.md) and [N392](N392-unsent-attempt-passes-for-performed.md).

It judged the two costs of the rule to be no wrong answers. A malformed second reply with nothing to count can't be told from an error, and a bad reply is never acted on. A system that uses a ref twice breaks its documented duty.
Even so, other values raise `different_reply` at once, and `reconcile` counts the dose, which a row of the test now holds.

The fix had left two planted bugs with patterns that no longer applied, so the simulator's package failed. They follow the code again. Those two and "a bad reply is taken for a void" are still caught.
