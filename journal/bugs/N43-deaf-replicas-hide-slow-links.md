# N43. Deaf replicas hid that the links were slow

**Showed** in the simulator, on review of O4. Two replicas could send but not receive, and every link then took 250 ms. The other three served nothing.

**Cause.** A deaf peer answers nothing, so the last round trips to it stayed quick. It still counted toward the round trip to a majority, and no timeout grew.

**Fix.** Only a peer that hears this replica counts (`measureMajority` in internal/core/replica/lapse.go).

**Test.** `TestOrdersAreServedOnSlowLinksWhileTwoReplicasAreDeaf`.

**Cost.** None.
