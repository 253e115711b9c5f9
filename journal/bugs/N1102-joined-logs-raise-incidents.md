# N1102. The logs of a controller and its spare raised false incidents

**Found by** an independent model's test of the core.

**Showed.** A spare took over, and the old controller came back. `reconcile` with both logs raised two `voided_but_performed`, in whichever order they were joined. Every dose had left once.

**Cause.** Questions and quizzes make each controller log the other's calls as void. A void line before a performance raised an incident even if the cell had never believed that void. The list of quizzes that excused it is kept only at library 0.

**Fix.** From library 2 it raises none. That completes [B37](B37-quiz-becomes-a-false-incident.md)'s rule: a log's void is held only against a person's word. A performance after a void that the cell believed is an incident as before.

**Not chosen.** To excuse only the calls that were quizzes, or only an instance that has failed one. A call may be another cell's quiz, and its hospital may have moved since.

**Cost.** A false `settle` goes unnoticed if its void never reached the cell, and so did no harm.

**Test.** `TestAnActionLogShowsWhatNoReplyCan` demanded that incident. It still does at library 1, and forbids it at 2.
