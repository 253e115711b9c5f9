# B37. After a move, a quiz became an incident

**Found by** an independent model's test of the limits that the documents admitted.

**Showed.** A successor failed its quiz, and logged a released dose as void. The hospital then moved, and `reconcile` raised `performed_but_void`, which invites a second dose.

**Cause.** Such voids were excused by a list of the last 16 quizzes, which stayed in the old cell.

**Fix.** From library 1 there is no list. A log's void is held only against a person's word, and never against the system's own reply. For that, see [N841](N841-whose-void-is-held-against-a-person.md).
In joined logs, `reconcile` passes over a void that follows its call's performance. That part needs no raise.

**Not chosen.** To mark each quiz in its call's record would file a record again for each, and the engine no longer knows which quizzes were put.

**Cost.** A system that performs a call and later calls it void raises no incident, unless the cell believed that void. One that voids a call and then performs it still does.

**Tests.** `TestASparesLogRaisesNoIncident` and `TestASparesLogThatIsJoinedOnContradictsNothing`.
