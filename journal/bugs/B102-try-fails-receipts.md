# B102. `try` failed a sound MLLP system that sends a CA first

**Found by** an independent model's test of the connectors.

**Showed.** Orders were dispensed, but `try` exited 1 with "the call got no reply", having released a dose.

**Cause.** It stopped at the first thing that was no reply. A shim reads on.

**Fix.** It shows an ACK that answers nothing, and reads on until its patience ends.

**Elsewhere.** `try` also failed a right lookup by `{hospital}` and `{order_id}`, since its call that was "never sent" had the same order's id. That call now has an id of its own.

**Tests.** `TestATrialReadsOnAfterAReceipt` and `TestATrialPassesALookupByHospitalAndOrder` fail without the fix.

**Cost.** An AE or AR now takes the whole of `--patience` to fail.
