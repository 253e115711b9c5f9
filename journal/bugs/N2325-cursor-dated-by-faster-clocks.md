# N2325. A cursor dated by faster clocks gets its 410 late

**Found** before events were released. It is what [N2323](N2323-copy-expires-before-its-date.md) left.

**Cause.** A cursor got 410 once its own date was past the retention, which assumes that every later event has a later date. That is false after a cell's time is set back, or after a move to a cell whose time is behind.
A reader who then stays away for a whole retention, but by no more than that difference longer, misses events unwarned. It takes three wrong clocks in one cell.

**Not done.** To keep everything until the highest time so far would keep a year's records after one bad step. A running total of the steps back would close it, with needless 410s, and is one more guess by dates.

**Fix.** A cursor has [slots and no date](../events.md#one-slot-for-each-log-the-design-that-is-built), and is held against the slots that have expired.

**Test.** `TestACursorDatedByFasterClocksIsRefusedOnceAnEventAfterItHasExpired`.

**Its mirror** had the same cause. A cursor that slow clocks had dated got a needless 410 once they were mended (seed 3334090938, at 4a0397b1). `TestACursorThatWasGivenBySlowClocksOutlivesTheirMending` holds that a date no longer matters.
