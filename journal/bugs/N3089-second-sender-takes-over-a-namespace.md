# N3089. A second sender's change took over a prescription's namespace

**Fixed.** An independent test of [the cure for shared numbers](../what-a-number-names.md) found it, on real processes. That cure had caused it.

**Showed.** A prescription from before the upgrade was changed as `rx1^PHARM`. Its prescriber's stop of `rx1^CPOE` was then refused.

**Cause.** The first namespace that any terms gave was taken for the prescriber's.

**Fix.** Only a prescription's first terms give it a namespace.

**Test.** `TestALaterSenderAddsItsPatientsNumbersAndTakesOverNoNamespace`.
