# N451. A cancelled task hid a change of the rules from a restart

**Showed** in CI, at the simulator's seeds 223588537719778 and 223588537721061: a replica would have started on rules that change the request of a call that was performed.

**Cause.** A restart finds changed rules by running each task in flight. A cancelled task whose call was out was not run at all, which was how it was kept from making another.

**Fix.** It is run like any other, and the one place that binds a call binds none for it.

**Test.** Both seeds are kept. It has no scenario of its own yet, and nobody else has reviewed the fix.
