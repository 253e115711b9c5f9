# N2463. After a move or a restore, events are not oldest first

**Open.** `events-after-a-move.py` shows it. Under load, 51 of 1,029 events were dated before the one ahead of them. None was skipped, and a rejection always came before its override's event.

**Cause.** A move carries records, in the order that their orders ended, and the new cell tells of each as it files it. A `released` is dated before billing, so a slow bill puts it late.
A restore replays orders by position, and dates each event by its order's admission.

**Not done.** To sort each page would make the order depend on `limit`, and still be wrong between pages. To raise each `at` to the one before would give a false time of release.
The fix for a move is to carry the events in its pages, in their own order. [The design](../events.md#cursors) says what that takes.
