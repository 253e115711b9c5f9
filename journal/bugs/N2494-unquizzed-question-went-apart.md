# N2494. The simulator demanded a proof that the cell did not have

**Showed.** Seed 10906383384549: "the void failed none of its quizzes, and yet is not proven". The cabinet's only reply had been too long, so its question had no quiz. The shim rightly reported the spare's void as unproven.

**Cause.** The check excuses a question with no quiz, but saw only those that a shim sent with the calls. This one went apart.

**Fix.** The check reads the cell's own questions, as they reach the shim. So it now also notices a shim that drops a question's quizzes, and no longer excuses a call just because it once served as a quiz.
