# X2. A read that waited through an undone move stood after doses that it did not list

**Showed** in `waiting-read-takes-a-later-moves.py`. The read answered at (1, 1), and omitted the dose at (0, 2).

**Cause** A read had the position at which it entered the log, and the count of moves of the moment when it was answered. Only an arrival made up for that.

**Fix** `rehome` is the one place where a tenant that is served gets a new count. It places the tenant's tasks, and moves its waiting reads up to the cell's last position.

**Test** `TestAReadThatWaitsThroughAMoveThatIsUndoneComesAfterAllEarlierOrders`.

**Cost** Such a read also waits for the orders that came after it and before the undo.

**Reviewed.** A second model read every place where a tenant's home changes, and how a read gets its position and its count, and found nothing.
