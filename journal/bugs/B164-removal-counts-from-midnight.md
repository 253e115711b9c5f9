# B164. A removal with only a date counted from midnight

**Found** by an independent test of a0470668.

**Showed.** The next six-hourly dose left at once.

**Cause.** The first moment of the day was taken for its time.

**Fix.** It is refused by name. To date it by its arrival would give each resend another time.

**Test.** `TestAMovementIsReadAsAnOrderIsOrRefusedByName`.
