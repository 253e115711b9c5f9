# B217 and N3002. A movement that was sent again after its retention had its effect twice

**Found** by an independent test of a0470668.

**Showed** with a wasted tablet, whose dose a deferred bill had kept: it came off again, and a second dose left past `max_doses`. A removal counted twice under its prescription, whose last dose was then rejected (N3002).

**Cause** A dose's account and a course outlast the records of their movements, and kept only sums. That a movement may be a repeat stopped only its calls.

**Fix** Both keep a mark of 4 bytes for each movement, made from its id and time. One that may be a repeat, and whose mark is there, has the effect `none`. One that a restore has lost has no mark, and counts.

**Not taken** One time for each course, up to which an old removal is taken for a repeat. A first report that came late would then not count, and a dose could leave past `max_doses`.

**Left** A course keeps its latest 1,024 marks, and format 13 kept none. A removal with no mark counts again, which can only reject a dose. A return that may be among what came off in format 13 is taken for a repeat, so its dose still counts.

**Cost** A removal that is an order's dose, and that names a prescription, now writes that course.

**Test** `TestAMovementThatOutlivesItsRecordChangesNoDoseOrCourseAgain`.
