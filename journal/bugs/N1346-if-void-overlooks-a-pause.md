# N1346. `if_void` said `sent_again`, and the void failed the order

**Found by** an independent model's test of the core.

**Showed.** A cabinet call got 503 with `Retry-After: 120`. Its doubt said `sent_again`, and the order failed as soon as it was voided.

**Cause.** An order gives up if its call must pause until past the deadline. The forecast did not look at the pause.

**Fix.** It asks the same question. That decides nothing, so it needs no raise, and has no cost.

**Test.** `TestADoubtSaysThatAVoidFailsItsTaskIfThePauseOutlastsTheDeadline`.
