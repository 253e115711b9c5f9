# B58. One hospital's dead cabinet failed every hospital's controlled doses

**Found by** an independent model's check of clients' records under faults.

**Showed.** The register's shim was restarted, which began a probation. The probe's cabinet then died. All 20 controlled orders of another hospital failed as `register_unavailable`.

**Cause.** A probe kept its turn while any system that it needed was away, since that "would hold up any other task too". With instances that is false.

**Fix.** From library 1 such a probe [yields](../a-probes-own-trouble.md), and only a system's sole instance is taken to hold up everybody. That page has the options and the costs.
The rule names no system, so it covers billing with `defer = []` too.

**Tests.** `TestAProbeAtADeadCabinetYieldsToOneDoseOfAnother`, and the simulator's runs with a lost instance.
