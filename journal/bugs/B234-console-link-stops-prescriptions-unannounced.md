# B234. A link in the console stopped prescriptions without a word

An independent test of a0470668 found it, in a browser.

**How it showed.** A patient was linked by a slip to an id that had been discharged, and then unlinked. Her prescription stayed stopped. Neither the dialog nor her page showed that discharge.

**Cause.** The dialog read nothing of the other id, and a patient's answer had only the discharges that named that very id.

**Fix.** The answer has `discharged_at`, the latest of any id that it is or has been linked with. The dialog reads both ids first, and names a discharge that the link would share. It does not list the prescriptions, since nothing finds those by patient. The page shows a discharge that a link has brought.

**Test.** `TestAPharmacistLinksPatientsAndReadsTheLedgerInChromium`.
