# N451. A cancelled task hid a change of the rules from a restart

**Showed** in CI, at the simulator's seeds 223588537719778 and 223588537721061: a replica would have started on rules that change the request of a call that was performed.

**Cause.** A restart finds changed rules by running each task in flight. A cancelled task whose call was out was not run at all, which was how it was kept from making another.

**Fix.** It is run like any other, and the one place that binds a call binds none for it.

**Test.** `TestARestartFindsThatTheRulesHaveChangedUnderACancelledTasksCall`, and both seeds are kept.

**Review.** A second model looked for what the new pass could do beside binding a call. It can't commit, store or park, since each of those needs a task that has acted or can fail.
`TestARestartChangesNothingWhicheverTasksAreCancelled` cancels tasks of random rules and restarts after each step. It passed 1,500 seeds.
