# N3086. A resumption with a part of its order dropped its start and duration

**Found** by an independent test of the fixes to the doors.

**Showed.** An RL with only a TQ1, which started tomorrow, let a dose leave at once.

**Cause.** Only four of its terms were compared.

**Fix.** A later start and a shorter duration refuse it too.

**Test.** `TestAPartOfAnOrderBesideAResumptionKeepsItsStartAndItsDuration`.
