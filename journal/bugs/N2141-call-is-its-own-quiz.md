# N2141. A spare passed a quiz by voiding it

**Found** by the fresh seeds 94730977966977 and 219186015846962, two of about 8,200 in one draw. An earlier draw of the same product had passed.

**Showed.** A controller answered its first call and died, and the cell heard that the epoch had ended before it heard the reply. So the call was its own quiz. A spare voided it twice, and the dose left again.

**Cause.** [N2040](N2040-returning-controller-passes-a-spares-quiz.md)'s fix asks for a void again after its quizzes, and knew that repeat by its id. So a void of a quiz with that id counted as the repeat.

**Fix.** A held void knows whether it is repeating. Until then any void of a quiz fails it.
