# Visits

**The problem.** A discharge stopped whatever started before it. So a taper's later step survived a death (B161), and a clinic's visit ended an inpatient's whole chart (B162).

**What was chosen.** Terms name a visit, and a cut-off has a reach: usual, narrow or final. A prescription keeps the earliest start and `as_of` for each visit that it has named.
A patient's standing keeps every cut-off, since a later one no longer stands for an earlier. The prescription's rules compare the two lists, so no order of messages matters.

**What was rejected.**

- *To go by the latest terms only.* A stop is final, so terms that arrive after a discharge could not undo it, and the same messages would give two states.
- *To write the stop into each prescription.* A cell has no index from a patient to prescriptions, and those that come later must be stopped too.
- *To use the 32 discharges that a patient shows.* A dialysis patient has that many in eleven weeks, and the 33rd would revive a prescription. A standing keeps 2,048 narrow ones, and refuses more. Of the others it keeps 255, and one that stands for the rest by stopping all. At first narrow ones were folded so too, and a daily clinic added up to a death (N3063).
- *To leave a narrow cut-off's orders to their prescription.* One under a stopped prescription would be rejected and not cancelled. So the engine asks the docket's `Spares`.

**Cost.** A prescribed order's standing grows by about 15 bytes and the visit's name for each earlier discharge that does not spare it. A plain order keeps only the latest.
A discharge is kept for two years, since it may stop terms that start later and then last for one. A prescription of format 13 names no visit, so a clinic's visit still stops it.

**The check.** `sim --visits` draws visits, deaths and late starts, and `audit` judges them from the contract. It is a workload of its own, so that the kept seeds play as they did.
