# N3002. A removal that is resent after its retention counts twice under its prescription

**Open.** An independent test found it.

**Promise.** P140: a movement is safe to send again. P141: `doses` is the true number. P145: `course_complete` only at `max_doses`.

**How it shows.** It takes a prescription that outlasts the retention, and a cabinet or an interface engine that sends an old report again.
A prescription allows two doses, and one is `taken`. After that report's record has expired it is sent again, and gets 200. The prescription then shows 2 doses, and the second is rejected as `course_complete`, which can't be overridden.
The same happens if the first dose was an order's, and the report was `same_dose` (`--same-dose`). Each showed in 2 runs of 2. A resend within the retention changes nothing.
The only sign is `calls_not_made`, which tells a person to check billing and the register, and nothing of the prescription.

**Cause.** A prescription's tally outlives the records. `MayRepeat` (`pharmacy/movement.go`) stops only the calls, and `addDose` adds to the course first.
B217 is the same flaw for a return. Its cure, to keep movements' ids in the dose's account, does not reach a `taken` that names no order, and so has no account.

**Fix to try.** Keep with a course's tally the latest `at` of any dose that it has counted and whose record may be gone. A removal that may be a repeat because of its age, and is no later than that, adds nothing to the course, and its incident says so.
A removal from a restore's lost time must still count.
