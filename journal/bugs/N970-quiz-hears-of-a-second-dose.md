# N970. A quiz heard of a second dose, and raised no incident

**Found** by the simulator, at seed 236676978326316 of 00c6b9da.

**Showed.** `a:2:h0:o1:cabinet:1 got two replies that differ, and has no incident`. A gateway had delivered that call twice, and the second reply never came. A standby later used the call as a quiz, and the cabinet repeated the second performance's reply.

**Cause.** A shim asks only whether a quiz gets a reply, and drops the reply itself. That has been so since [B37](B37-quiz-becomes-a-false-incident.md), in which a quiz's answer became a false incident.

**Fix.** None yet: it is open. The shim could report such a reply as it does one that nobody asked for. But a quiz may be another cell's call, or one whose record has moved or expired, and a lookup may word its reply in another way. Each of those needs a test first.
We did not loosen the simulator's check, since a shim truly had the proof. So another fresh seed may meet it: this was one of about 16,000.

**Cost.** The second dose is not charted until `reconcile` finds it in the log.

**Test.** `quiz_hears_a_second_dose_test.go` plays the seed, and is expected to fail. The fix needs a test that builds the case.
