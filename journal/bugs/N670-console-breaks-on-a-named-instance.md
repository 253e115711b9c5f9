# N670. The console listed no doubt where every cabinet was a named instance

**Showed** by reading, and then in Chromium: *Calls in doubt* stayed at "Asking the cell…", so nothing could be resolved there.

**Cause.** A doubt's card looked for the row `cabinet` among the cell's systems, and such a cell has only `cabinet/*` and `cabinet/boston`.
The page of an order in the state `unexplained` broke in the same way, on a table of states that lacked it.

**Fix.** The card looks for its own instance, and does without. A state's words are made from its name.

**Tests.** `TestPharmacistsCancelInTimeAndTooLateInChromium`, and a case of `TestAnOrdersPageSaysWhatItsIncidentsProve`.
