# B225. A link was ignored for a task's second subject

An independent test of a0470668 found it, on real processes.

**How it showed.** A transfer read a history under its payee. That lacked the linked ids' entries, so a third transfer passed a limit of two.

**Cause.** A standing had only the links of the task's own subject.

**Fix.** It has those of each subject whose history the task claims. A task that claims none under its own subject, against the reference, still misses a cut-off while it waits.

**Test.** `TestATaskFollowsTheLinksOfEachSubjectThatItClaims`.
