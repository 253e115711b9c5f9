# N149. A call that was handed back was not made again once a read behind it was given up

**Showed** on review of [N104](N104-handed-back-early.md), and in the search of [N147](N147-started-call-stays-held.md). A shim handed a call back early while a later task's `ReadOnly` call was
out in the same lane. That task failed. The first then stood still, and held its lane, though its system was well. The pharmacy has no such lane.

**Cause.** Calls that were handed back were woken only by a void behind them, and not by a call that was dropped.

**Fix.** `drop` wakes them too (`internal/core/engine/call.go`). The dropped call changes nothing and its task has ended, so it does not matter when it is performed.

**Test.** `TestACallThatWasHandedBackIsMadeAgainOnceAReadBehindItIsGivenUp`, which fails without the fix.

**Cost.** The engine decides otherwise, so this needs format 10.

**Reviewed.** A second model read the cases of two reads that are dropped together, and of a write that is out before or behind the read. The search of N147, which checks the order of each lane, found nothing on 1,500 new seeds.
