# N970. A quiz heard of a second dose, and raised no incident

**Found** by the simulator, at seed 236676978326316 of 00c6b9da. That was one seed of about 20,000.

**Showed.** `a:2:h0:o1:cabinet:1 got two replies that differ, and has no incident`. A gateway had delivered that call twice, and the second reply never came. A standby later used the call as a quiz, and the cabinet repeated the second performance's reply.

**Cause.** A shim asked only whether a quiz got a reply, and dropped the reply itself.

**Fix.** The shim reports each quiz's reply as one that nobody asked for, to the cell that asked and to the cell that made the call. So it does one that came on a socket of its own, or was abridged or not final.
The cell weighs it like any second reply. A void is still not reported, which was [B37](B37-quiz-becomes-a-false-incident.md).

That alone did not mend the seed, since a cell hears of a call only from the shims that it gave that call to. From library 2 it takes a quiz's reply from any shim of the instance.

**Not chosen.** To note in the cell which shim was given which quiz. A quiz may be another cell's call, and that cell knows nothing of the question.

**Cost.** One more report for each quiz. A thief with a standby's key can now raise a false incident about a call that the first shim made, within that hospital's share of the incidents, so it can't halt the cell that way.
Such a thief could already open an epoch and forge the replies to new calls. Until `unidose upgrade`, only the shim that made the call is heard.

**Test.** `TestASecondDoseThatOnlyAQuizHearsOfIsAnIncident` builds the case with the same shim, a socket of its own, a standby and another cell's question. The simulator's check is unchanged, and the seed passes.

**The changed tests** were read by a second model. `wantTold` passes over only the report that this fix adds, and the planted bug is the same under its new name. They are as strict as they were.
