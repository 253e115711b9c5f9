# K2. A formulary's crossed response gives one drug another's limit

**Fixed.** The manual admitted it, and an independent test of a0470668 showed it behind nginx: 8 units left against a limit of 2.

**Cause.** A mapping that only reads needed neither `echo` nor `unshared`, and was taken as unshared on nobody's word. We had reasoned that a read changes nothing. But its reply decides a dose.

**Fix.** The exemption is deleted. No rule can find a crossed response in an API that names no call, so the operator must say which holds. That costs an upgrade step, which `upgrade --check` lists.

**Test.** `TestAMappingThatOnlyReadsNeedsOneToo`.
