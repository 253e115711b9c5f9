# N2496. The simulator let a prescription expire, which its audits don't follow

**Showed.** Seeds 222036790823780 and 6520136998331, with prescriptions. The cell was off for 11 days or more, and a prescription that had ended was rightly forgotten. The audit, which says that it needs a run within one retention, called that wrong.

**The first fix was wrong.** It capped a cell's stops in runs with prescriptions, so the seeds passed by playing another run. [A review](../test-of-prescriptions-at-the-doors.md#review-of-changed-tests) found that, and the cap is gone.

**Fix.** Both checks hold a prescription to all that it was until a retention after its last change and its latest end.

- The audit (`audit/lives.go`) finds each moment at which it can have been forgotten. An answer must fit what has been said since one of those, or since the start: terms, status and count together.
- The serial check asks the rules when the retention begins, and fails a docket that loses a revision sooner. It stops a tenant's run at a task that comes later, as it does at a window's edge.
- The check after a replay takes a lower count only from a prescription that can have been forgotten.

Both seeds passed with the cap gone. The first has played shorter stops since full disks were drawn, and the second still plays 11 days.
A planted cell that ignores `end` fails the second seed, and 17 of 30 seeds with a short retention.

**What that leaves.** Neither check demands that a prescription be forgotten, since an unmeasured gap ages nothing. The audit judges each answer alone, so it would pass one that is forgotten and then remembered.

**Not chosen.** Early ends in runs with a short retention too. The audit passed 100 such seeds, but the serial check then compared 1,107 tasks in place of 1,869.
