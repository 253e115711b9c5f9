# B25. After a restore, a next dose got the first one's success

**Showed.** A dose was rebuilt from the cabinet's log. An order under its id, dated well after that release, got 200, and nothing left.

**Found by** an independent model's test of the documents' caveats.

**Cause.** A rebuilt order has no date of its own, so none was compared.

**Fix.** No order is admitted more than `ahead` before its date or its start. So a later one is not the rebuilt order, if the logs' clocks were right. They are allowed an hour, so within that the answer is 503 or AR, and says to read the record. Beyond it, the id is taken.

**Weighed.** A final `taken` at once. With slow clocks at the cabinet and the formulary, the sender of a true resend would order its dose again.

**Cost.** It waits for `upgrade`. A next dose within that hour gets no final answer until a person gives it an id of its own. Nor does a true resend, if those clocks were slow by more than `ahead`.

**Test.** `TestADoseThatIsDatedAfterARebuiltOrdersReleaseIsNotItsResend`, which fails without `App.CheckResend`.
