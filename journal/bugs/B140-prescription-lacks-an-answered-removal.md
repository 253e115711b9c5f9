# B140. A prescription's count lacked an answered removal

An independent test of a0470668 found it, on real processes.

**How it showed.** Five seconds after a `taken` got 202, its prescription read 200 with `doses: 0`.

**Cause.** The removal waited for the tally behind an order, and a docket's read waited for nobody.

**Fix.** A reading is `Lagging` while a fact is in its lane. A read then waits, and gets 503. A change at the JSON door is stored at once, and gets 202. HL7 and FHIR show no count, so they don't wait. The console still offers to hold or stop a prescription that it can't read.

**Test.** `TestAPrescriptionLagsWhileARemovalWaitsToCount`, and the audit, which now counts a movement from its first answer.
