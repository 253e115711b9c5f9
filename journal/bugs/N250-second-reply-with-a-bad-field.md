# N250. A second reply with one bad field is no proof of a second dose

**Showed.** On real processes. A cabinet released a dose twice. Its second reply had another ref and a sound `released`, but its count of the bin was `many`, or was withdrawn by an OBX-11 of X.
No incident was raised, and the patient got 12 units against a limit of 8. The case with the X dates from [N231](N231-ref-cut-at-a-delimiter.md)'s fix. That stays, since to believe a withdrawn value in a first reply takes only one fault.

**Found by** the model that tested N241's fix.

**Cause.** A reply that the rules don't understand shows only that the call was performed (`readable` in engine/reply.go), and the cell knew that already.

**Tried.** Such a reply was weighed as it stood if it had a ref, and differed from the first. The dose then counted. But an error with a ref of its own, such as `{"ref":"e7","error":"busy"}`, then raised a false incident.
That took the number of the first repeat, so a true second release which `reconcile` later found did not count, and now never would. `TestAnErrorWithARefOfItsOwnHidesNoSecondRelease` holds that case. The attempt was not kept.

**Fix.** See [One ref, one performance](../refs.md). A reply that the rules don't understand is weighed as it stands if it leaves something to count. That holds for a first reply too, which had the same gap.

**Test.** `TestEachRefIsOnePerformanceHoweverPartialItsReplies`. The test of an error with a ref holds unchanged.
