# N87. A fast leader's clock spoke for a peer that had yet to find itself deaf

**Showed** in the simulator, at seed 111516021256056 of 89678f9, on quick links: "cell a takes a task to be 514ms older than it is". Two machines ran twice as fast, and one of them led. A third had stopped hearing it.

**Cause.** [N63](N63-fast-leader-speaks-for-a-peer.md)'s fix waits for a peer to say that it hears nothing, which takes its whole timeout. Until then each of its heartbeats answers the same old stamp, and so fits any lead.

**Fix.** A peer is left out of ticks while it has answered one stamp for over 200 ms, and the lead puts it over 200 ms ahead of what it says (`replica/clock.go`). Where heartbeats often come late, the wait is twice their longest gap.

**Test.** `TestAFastClockDoesNotSpeakForAPeerThatHasYetToFindItselfDeaf`. The seed passes.

**Cost.** On a link that has turned slow, a peer that misses the leader's heartbeats for 200 ms counts toward no tick until it has answered the next.

**Reviewed.** A second model counted ticks with and without this rule, on nine kinds of slow, jittery or lossy link, six of them also with two replicas down. The counts were the same, but for one kind on which
the leader keeps changing, where they were 2% lower.
