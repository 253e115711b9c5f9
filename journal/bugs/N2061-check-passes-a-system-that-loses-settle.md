# N2061. `upgrade --check` passed a system that would lose `settle`

**Found** by an independent model's [test](../test-of-format-13.md), by reading.

**Cause.** A real system whose table still has a stand-in loses `ordered` and `settle`. That is a warning of the configuration, and the check showed only those of the mappings.
It said that it refused nothing, and after the stop every doubt of that system would have needed a person.

**Fix.** The check counts it as a problem, and exits with 1.
