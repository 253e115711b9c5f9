# N61. A burst that a narrow register would serve in time gets 429

**Showed.** In the check of the test that [N23](N23-flood-at-a-system-that-few-need.md) replaced. For 20 s a hospital offers twice what the register can take. Without that fix all 2,000 orders
are admitted, and none fails. With it 550 are refused, though nine in ten of the hospital's orders don't need the register.

**Cause.** The hospital's calls count twice, as the queue and as its part of it. So a lone hospital is refused once the queue needs a third of the deadline, and not two.

**Fix.** None has been tried. N23's fix stays, because a refused order is sent again, where 1,328 had failed for good.

**Test.** `burst_served_in_time_test.go` is the replaced test, unchanged, and is expected to fail.

**Cost.** None.

**Still open:** all of it.
