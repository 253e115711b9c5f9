# N2463. After a move or a restore, events are not oldest first

**Showed.** Under load, 51 of 1,029 events were dated before the one ahead of them. None was skipped, and a rejection always came before its override's event.

**Cause.** A move carried records, in the order that their orders ended, and the new cell told of each as it filed it. A `released` is dated before billing, so a slow bill put it late.
A restore replays orders by position, and dates each event by its order's admission.

**Not done.** To sort each page would make the order depend on `limit`, and still be wrong between pages. To raise each `at` to the one before would give a false time of release.

**Fix.** A move's pages [carry the events](../events.md#one-slot-for-each-log-the-design-that-is-built), in their own order. Those that a replay rebuilds keep the order of their positions, which is the serial one, and the manual says so.

**Test.** `TestEventsKeepTheirOrderThroughAMove`, the simulator's followers, and the audit of a real move under load.
