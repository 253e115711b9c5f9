# N258. A receipt with a preliminary count passed for a second release

**Showed.** On real processes, as a result of [N246](N246-second-ack-that-is-not-aa.md)'s fix. A cabinet sent a CA with the bin's count from before the release, marked as preliminary, and then the true AA with the same ref.
The one dose raised `performed_twice` and counted twice, the order stayed in doubt, and `reconcile` was refused.

**Found by** the model that tested N246's fix.

**Cause.** That fix took any ACK that says `PERFORMED` for proof, and two replies that differ are two performances.

**Fix.** An ACK that is not AA is proof only if all of its values are final (`ProofIn`).

**Test.** `TestAnACKThatIsNotAAAnswersNothingButIsProofIfItSaysPerformed` has the case. In the testing model's script that order is now dispensed, with no incident. With an AA in place of the CA it is [N260](N260-preliminary-value-is-believed.md).

**Cost.** A second release that is reported only by such an ACK does not count until `reconcile` is run, as before N246.

**Reviewed.** By a model that did not write the fix. Its test fails when `ProofIn` ignores OBX-11. In the first case, on real processes, the order was dispensed with no incident,
`reconcile` passed, and the patient's next order was dispensed. The same run still showed N260. By reading, one value that is not final is enough to drop the proof, even if `released` is final.
