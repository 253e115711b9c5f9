# N1348. A gateway's error with a `ref` became a quiz

**Found by** an independent model's test of the fixes to calls, as a lead. It was shown in the shim's core, and not on real processes.

**Showed.** The shim named such a call as the last that its controller had performed. The true controller would fail that quiz, so its restart in place would need a person. A restore would look for the call in its log too.

**Cause.** The shim's core took any reply with a `ref` for a performance. Its shell knew that the rules could not read the reply, and only logged that.

**Fix.** The shell tells the core. It needs no raise.

**Cost.** A true performance with a garbled reply is no quiz either, as in its own cell.

**Test.** `TestAnErrorWithARefBecomesNoQuiz`.
