# N113. One patient's flood of interacting drugs at empty bins waited out its deadline

**Showed.** In a test of [N91](N91-one-patients-flood-outlasts-the-deadline.md)'s fix, with four drugs that interact and no outage. 242 orders were admitted, and 83 failed as `deadline`.

**Cause.** The limit of 64 was for each drug, but orders for drugs that interact go one at a time too.

**Fix.** A task that has had to wait for a claim with another tag counts toward that limit for every tag (`isFullFor` in `internal/core/engine/admit.go`). Our first try counted any task that
had waited, and so refused a patient's orders for many drugs that don't interact.

**Test.** `TestOnePatientsFloodOfInteractingDrugsAtEmptyBinsFailsNoOrder`.

**Cost.** A new field in a task. A patient with 64 orders that wait for interacting drugs gets 429 `lane_full` for any drug.

**Reviewed.** A second model sent the drugs one after the other, and not in turn, and found [N150](N150-one-drug-and-then-another.md). No test was replaced.
