# N16. A door's refusal did not say that its order's id had a record

**Showed.** Found while trying to break [A2](A2-resend-after-a-vocabulary-changes.md). An order has no digest if a restore rebuilt it, or if it came through another door. If today's
tables refused its resend, the answer spoke only of the tables, though the dose had left.

**Cause.** The cell answered `taken`, and the door put its own refusal in that answer's place.

**Fix.** The refusal now adds that the id is that of an order which may have dispensed, as `taken` would have shown.

**Test.** `TestARefusalSaysSoIfItsIDHasARecord`, at each door.

**Cost.** A longer text in the ERR, and one more issue in the OperationOutcome.

**Still open:** the code is still AE or 422, and no better one is possible. The first text is lost, and the tables that read it are gone. AA would be a guess that could
drop another dose under that id, and AR would stop the sender's queue for good. `resend_with_no_digest_test.go` shows it.

**Reviewed.** A second engineer read the fix at both doors, and wrote the test of what is still open, for HL7. Nothing else was found.
