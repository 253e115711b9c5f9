# N922. A dose left after its hospital had lost its billing instance

**Found by** an independent model's test of the operator's tools.

**Showed.** `systems --apply` took a hospital off its only billing instance while an order waited for the formulary. The dose left, and the order was deferred for good.

**Cause.** The act lets a call go to no instance if its task can still fail, and expects it to. But a deferrable call holds no dose back.

**Fix.** From library 1 a call that has no instance can't be deferred. Its order fails at its deadline as `billing_unavailable`, unless the hospital gets an instance first.

**Test.** `TestNoDoseLeavesForAHospitalThatHasLostItsBilling`.
