# N3161. The audit took an unanswered movement for its rival

**Fixed, in the check.** Seed 251135228356100 of `--numbers` found it. The cell was right.

**Showed.** A return of 1 came off its dose and was credited, and its client never got a record. Later a return of 2 was sent under the same id, and got no answer either.
A read between the two lacked the dose, and the audit said `wrong_doses`.

**Cause.** For an id with no record, the audit picks the sending that explains the logs. It held a movement's calls against an order's requests, which never fit, and so took the last sending.

**Fix.** For a movement it rules out each sending that came after one of its calls, or whose quantity is not the register's, and takes the first of the rest.
If several are left, the quantity may be that of any. A movement with a record, or with one sending, is judged as before.

**Test.** The seed.
