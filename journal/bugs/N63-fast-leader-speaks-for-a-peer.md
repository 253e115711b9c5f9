# N63. A fast leader's clock spoke for a peer that had been out of touch

**Closed by [the second model of time](../time-by-agreement.md).** A tick has each peer's own word, and the leader's clock never adds to it. `TestAFastClockDoesNotSpeakForAPeerOverASlowLink` now demands exactly what the peer said, where it allowed 500 ms. The rest of this file is about the first model.

**Showed** in the simulator, at seed 243178174452978 of 59aa216: "cell a takes a task to be 731ms older than it is". Two machines were wrong,
and one of them, which ran twice as fast, took the lead after a partition.

**Cause.** A replica keeps the lead that it knows of a peer's uptime for as long as that fits between a heartbeat's last stamp and its arrival. After a
partition that can be seconds, all measured by the leader's own clock. A late heartbeat said 5,070 ms, the tick said 7,916, and the truth was under 7,000.
So a right machine became the third to bear out the two wrong ones. This is not [N56](N56-mended-links-age-a-task.md), which needs no wrong clock.

**Fix.** If a peer has been silent or deaf, and the lead puts it over 200 ms ahead of what it says, the lead is in doubt. The peer is then left out of ticks
until a prompt heartbeat comes, or one that answers a later stamp (`replica/clock.go`).

**Test.** `TestAFastClockDoesNotSpeakForAPeerThatWasOutOfTouch`. At 59aa216, this rule marks the reading that made the seed fail, and the seed passes with it,
though it then takes another course.

**Cost.** After a partition, a peer whose first heartbeat is late may count toward a tick one round trip later than it did.

**Was still open:** while two replicas stay in touch, the leader's clock speaks for the peer within one round trip, and since its last heartbeat. Where that is over
half a second, a leader that runs twice as fast can still put the time that much ahead. `fast_leader_on_slow_links_test.go` shows it.

Within one round trip, a leader whose counter gains sees just what it would see if its peers' heartbeats had begun to come later. It can believe its own clock, believe the heartbeats, or wait. The last two were tried:

- To leave out any peer whose lead is 200 ms ahead of its word passes that test, but a cell whose links turn slow never ticks again. In the simulator, at 600 ms each way, no order ended.
- To hold the lead to 200 ms ahead of its word passes too, but then the time falls behind whenever links turn slow. To catch up afterwards is N56 again. Not to catch up lost 1.7 s in five such spells, with no wrong
  clock, and orders would outlast their deadlines under any load that delays heartbeats.

Both are worse than the bug, which takes a wrong counter on the leader and slow links together.

**Reviewed.** A second model tried the above, and found that the fix missed a peer that is deaf and has not said so: see [N87](N87-fast-leader-speaks-for-a-deaf-peer.md).

Another tried a third rule: to let the lead pass a peer's word by only as much as the round trip has grown. It passed the known test, whose leader was fast from the start, but not once the leader turns fast midway.
The test now does that. The leader's own clock measures the round trip, so that grows with its gain.

A third model checked the changed known test. Its bound of 500 ms and its link are as before, only the leader turns fast later, and it still fails.

A fourth saw that the case of a leader that is fast from the start had thereby been dropped. The known test now plays both.

**Two more attempts.** Both failed, and neither is in the code.

- To hold each deadline back by how long the third promptest reading may have waited. In the engine, an order whose leader had gained 1.8 s then reached the cabinet in its last second, as it should. But with right clocks and
  heartbeats that waited 1.8 s, an order called the cabinet a second after its deadline. The two ticks differ in nothing that a rule could use, and a late release with no wrong clock is worse than an early failure with one.
  To hold back only the failure, and not the call, would fail the same orders, and say so later. Ageing can't be held back at all, since a dose's day is defined by `admitted_at`.
- To believe only a peer's word for 10 s once a round trip has refuted the lead, which right clocks never do. In 3,000 random histories of two wrong counters and links of up to 0.3 s, a task aged by over 0.5 s in 8, where it had in 15.
  The worst was no better, at 0.8 s. It does nothing for a leader that turns fast on a link that is already slow, and the cell fell a second behind more often.

**How far it goes.** That search played the real readings and the real engine under a made-up Raft, with counters that went wrong several times a second. A tick that is too far ahead takes a round trip to commit, which hides much of the error.
What is left adds to a lag that a slow counter has caused and that is then regained. So the two together can pass half a second on links of only 0.3 s, which the simulator draws. With links of 0.9 s the worst was 1.4 s.

**Reviewed again.** Another model read the five attempts, ran none of them, and agrees that each fails. Within a round trip a gain and a delay give the same ticks, so no rule on the readings can tell them apart.
One design has not been tried. The leader could hold each admission until three machines' own word has passed the time that is to date it, and give the deadlines a second time that is not held. That would add
a heartbeat's delay to every order, and put a second time into the engine and the shims' votes. It is too large a mechanism for an error of about a second that takes a wrong leader and slow links together.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). Since the leader no longer carries a reading forward, it asked how old one can be, and found [N292](N292-stalled-replicas-date-an-order.md).
