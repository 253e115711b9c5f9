# N2721. A gap before a dose lengthened its day, under a prescription with `early_s`

**Showed.** Seed 27200853 with prescriptions: `daily_total` counted a dose that had left the shortened window. A punctual dose could be rejected as `dose_limit`. None could leave that should not.

**Cause.** The shortened window began `early_s` after the whole one, and that had been lengthened by every gap in it. A gap in its oldest `early_s` then sheltered doses that came after the gap.

**Fix.** The shortened window has only its own shelters, and those that have gone since the order's admission.

**Test.** `TestAGapShortensNoEarlyWindowAndLengthensItOnlyForEarlierDoses`. The seed played another run once full disks were drawn.
