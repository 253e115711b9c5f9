# N1153. A bad bit in Pebble's options cost each sender of a snapshot its disk

**Found by** an independent model's test of the fix of [N550](N550-damage-gathers-unseen.md).

**Showed.** One bit of `OPTIONS-*` was flipped under four running replicas, and the fifth got a new disk. Each led in turn, failed to send, and set its disk aside. The cell ended blank and fenced.

**Cause.** The next start deleted the options, which cured the disk. But it cleared the sender's note of damage only if a mirror had changed some file. We had seen this hole, and wrongly judged it too rare.
Any note that outlived its damage had the same effect.

**Fix.** The note says that it came from freezing the state. A start repeats that check once it has mended what it can, and keeps the disk if it passes.

**Cost.** None.

**Test.** `TestDamageThatASnapshotFindsIsMendedFromTheMirror` now damages the options too, and leaves each note twice.
