# N104. An order can fail a little before its deadline if its shim misjudges the time

**Showed** in a search of the simulator, on review of [C13](C13-woken-shim.md). The orders of one bin waited until just before their deadline of 4 s. Then the cabinet's shim had its
counter jump, or its messages to three replicas were suddenly held up, by up to 1.9 s. In 9 runs of 1,500 an order failed as `deadline` up to 0.55 s early. No dose of theirs left.

**Cause.** The shim errs early by the jump or the delay, and hands the call back. If a later call of its bin is out by then, it can't be made again in order.
A delay that is steady on every link does no harm, since the news of that takes as long to reach the cell. One of over `timing.silence` closes the epoch.

**Still open:** All of it. `handed_back_early_test.go` shows it.

**Why it is left.** At that moment the shim can't tell a jump from a pause, or a late message from a late call, and must not send a dose that may be late. These were weighed, and not built:

- *To close the epoch* keeps the bin's order. But in a backlog the oldest order is always about to miss its deadline, so on slow links no epoch would last.
- *To hold the call until the replicas say that it is late* holds up those behind it until they are as near to their own deadlines, one after another.
- *To hand back the later calls of the bin too* would work. The shim would have to learn the lanes, and the engine to take back a chain of calls in order. That risks the order
  of doses, to spare a second for an order that has waited out nearly all of its time, and that can be placed again.
