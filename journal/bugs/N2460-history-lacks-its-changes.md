# N2460. `load` left each prescription's change out of its history

**Showed.** `load --prescribed 0.6` and then `audit`, on a healthy cell, gave about 350 violations for 195 orders. The cell was right.

**Cause.** The driver writes a line's question once, and its answer for each attempt. `change` was set on the question's value and written by the answer's half.
The test of a line wrote both halves from one value, and no test audited a file that `load` had written with prescriptions.

**Fix.** `change` is part of the question. `TestTheHistoryOfALoadWithPrescriptionsPassesTheAudit` runs both commands.
