# N1056. Plain `reconcile` no longer held a void line against a person

**Found** by reading the fix of [N841](N841-whose-void-is-held-against-a-person.md), which caused it.

**Showed.** A pharmacist said that a dose had left, and the cabinet's own log called it void. The daily `reconcile` raised no incident, and said only that the log lacked the call.

**Cause.** A spare's void means nothing, so no void line of a system with `settle` was believed without a restart.

**Fix.** It is believed if the log has a call that was sent earlier, and lacks none from there to this one. That is the quiz, put to a log. A blank spare has no earlier call, and a stale copy lacks the last.
The command's help and messages, and the reason that `--void-absent` records, no longer call a void line an absence.

**Cost.** Eight bytes of memory for each answered call that the log lacks.

**Test.** `TestAVoidLineIsHeldAgainstAPersonIfItsLogHasTheCallsJustBeforeIt`.
