# N169. N166's fix made a replica panic when a stalling peer's connection broke

**Showed.** In CI at 3147057, on about one simulator seed in 400, such as 105 and 276439620245111: a nil pointer in `measurePeers`.

**Cause.** A replica forgets a peer's heartbeat when its connection breaks, and keeps its lapses. [N166](N166-three-stall-in-step.md)'s fix counted such a peer by those, and then read its heartbeat.
Neither 150 seeds nor the review by reading had found that.

**Fix.** A peer with no heartbeat does not count.

**Test.** `TestStallingPeersWhoseHeartbeatsWereForgottenMakeNoMajority` panics without it.

**Cost.** None.

**Reviewed.** A second model gave `measureMajority` 200,000 random states of the peers, with heartbeats that were missing, deaf or late, and with any lapses. It never panicked. No timeout passed twice `maxLapse`,
and none stayed long once no majority was found.
