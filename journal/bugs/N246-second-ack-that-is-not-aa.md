# N246. A second ACK that said PERFORMED was dropped unless it was AA

**Showed.** An MLLP cabinet behind an engine that delivers twice released twice, and said so in two ACKs. If the second was AE or CA, there was no incident, and one dose counted of two.
The integration guide says that any ACK which says `PERFORMED` is weighed as proof.

**Found by** the model that tested the doors and connectors, with real processes.

**Cause.** An ACK that is not AA is no answer, and the rest of it was not read. The fix of [C4](C4-second-mllp-ack.md) passed on only an AA.

**Fix.** Such an ACK is still no answer, to a call or to a `settle`. If it says `PERFORMED`, the shim now passes its reply on as an unasked one, which the cell weighs as it does any other.

**Test.** `TestAnACKThatIsNotAAAnswersNothingButIsProofIfItSaysPerformed` fails without the fix. In the testing model's script each second dose now raises an incident and counts.

**Cost.** A system that says `PERFORMED` in an AE, and then calls the same call void, leaves it in doubt for a person. It used to be called again.

**Reviewed.** Another model saw the test fail without the change to the connector. No test of `shimd` fails without the lines that pass the proof on. On real processes the first case held, a second AR counted too,
and a CA or AE that repeated the AA's reply raised nothing. Two cases did not hold:

- On a question's own connection, `awaitAnswer` still drops such an ACK. A system that answered one `settle` with an AE that said `PERFORMED`, and the next with `VOID`, was called again, in two runs of three.
- The fix has a cost that is new. If a CA gives a preliminary count of the bin, and the AA another with the same ref, one release raises `performed_twice` and counts twice. The order stays in doubt, `reconcile` exits 1 with a 422,
  and `resolve` takes only the preliminary count. Before the fix that order was dispensed, with no incident.

Those are fixed: [N259](N259-proof-on-a-questions-connection.md) and [N258](N258-receipt-passes-for-a-release.md).
