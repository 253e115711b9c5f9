# N259. An AE that said `PERFORMED` was still dropped on a question's own connection

**Showed.** On real processes. A cabinet answered one `settle` with an AE that said `PERFORMED`, and the next with `VOID`. The call was made again, and one dose counted of two.

**Found by** the model that tested [N246](N246-second-ack-that-is-not-aa.md)'s fix, which had missed this path.

**Cause.** `awaitAnswer` skipped everything that is no answer.

**Fix.** It hands the first such proof to the shim at once, which reports it as an unasked reply, and waits on for the answer. A first attempt kept the proof until the question ended, but by then another question had been told `VOID`.

**Test.** `TestAnACKThatSaysPerformedToAQuestionAskedApartIsProofBeforeItsVoid` and `TestProofThatComesToAQuestionAskedApartIsReportedAheadOfItsVoid`. Both use what the fix added, so they don't build without it.
In three runs of the testing model's script the call was made once, and stayed in doubt for a person.

**Cost.** As N246's.

**Reviewed.** By a model that did not write the fix. Each test fails when its half of the fix does nothing. No test of `shimd` covers the lines in `ask` that join the two.
In the first case, on real processes, the call was made once. So was each of 44 calls whose questions got such proof in other ways: 300 times over, as the question timed out, under a wrong MSA-2,
after proof for other calls, or before junk, silence or a hang-up. With the fix taken out, 17 of them were made twice.
The shim did not panic. By reading, `Proved` always finds its asker: only the end of that same `Ask` removes it, and that is queued after the proof.
