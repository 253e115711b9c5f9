# N3240, N3242 and N3243. Gaps in the recount of a course's old doses

**Found** by an independent test of the fix of [N3042](N3042-restore-forgets-a-courses-older-doses.md).

**Showed** as `doses: 0` after `unfence`, if the dose's id was used again (N3240), or its hospital had ever moved (N3242). A repeated lookup made it refuse whole logs (N3243).

**Cause** Only an id's last life was weighed. Any departure, however old, was taken to mean that the dose might have come with a move. Two lines of one lookup left open what the order owed.

**Fix** A dose is forgotten if it came after the state that the cell has of its hospital, and where that can't be told `unfence` refuses. A lookup is judged by the line that the order goes by.

**Left** N3240's dose is still not counted, since one id can't have two records. `unfence` refuses and names its call, so that the operator can mend the prescription before going on.

**Test** The three tests named `TestACoursesOldDose…` that end `courses_test.go` in `internal/ops/recovery`.
