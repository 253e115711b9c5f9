# N1060. `export` reported a false gap after a backup of library 0 was restored

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** An archive that lacked nothing was told that slots had passed retention.

**Cause.** The fence was raised at library 0, which notes no slot. So the leap of [B34](B34-export-skips-orders-after-a-restore.md) renumbered every slot, the expired ones too.

**Fix.** The raise to library 2 notes a slot. The last one would be wrong, since orders in flight may have ended since the fence, and an archive would skip those. So it goes back by `max_in_flight`, but not into the expired.
`restore` can't note it, since hosts with either build must make the same disk.

**Cost.** Up to `max_in_flight` orders are exported again. A raise only to library 1 still gives the false report, once.

**Test.** `TestACellThatIsRaisedWhileFencedKeepsTheNumbersOfItsExpiredSlots`. A second model saw it fail with the fix undone.
