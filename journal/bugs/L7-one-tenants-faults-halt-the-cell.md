# L7. One tenant's faults halted the cell for all

**Showed.** `one_tenants_faults_test.go`: one tenant sent 2,048 requests that made the rules panic after a call, and the cell halted for `incidents`.

**Cause.** `rules_fault` incidents counted toward a halt that is meant for proof against outside systems.

**Fix.** They count neither toward the halt nor against the room for evidence. Each belongs to a task in flight, so the tenant's share of the cell
bounds them, but for those of tasks that [failed after a void](C5-voided-fault-crashes-replicas.md).

**Test.** `TestOneTenantsFaultsDoNotHaltTheCell`.

**Cost.** None.

**Reviewed.** A second model read what counts toward the halt and the room for evidence, and corrected the bound above.
