# B216. After a restore, a resent return came off a later dose

**Found** by an independent test of a0470668.

**Showed** with a return that named a rejected order, and so fitted no dose. The order was then overridden. After a restore the return was sent again, and erased the override's 4 units, so 12 left against a limit of 8.

**Cause** Nothing compared a return's time with its dose's.

**Fix** Nothing comes off a dose that is later by over `orders.ahead`, which allows for the cabinet's clock. One that may be a repeat has no such leeway. It raises `unknown_dose`.
A time with no fraction stands for its whole second. Our first fix lacked that, and a test of restores lost a return that had followed its dose within the second.
`audit` now holds returns to that rule, by the run's own `orders.ahead`.

**Test** `TestNothingComesOffADoseThatLeftAfterIt`.
