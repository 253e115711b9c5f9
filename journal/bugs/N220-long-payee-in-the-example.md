# N220. The payments example charged a card, and never credited a payee with a long name

**Showed.** A payee of 32,690 bytes fitted the request, but not the call `ledger.credit`. By then the card had been charged. The task had a fault, and stayed pending.

**Found by** the model that tested the doors.

**Cause.** The example's `check` bounded no name.

**Fix.** It holds the payer and the payee to `once.CheckName`.

**Test.** `TestALongNameIsRefusedBeforeTheCardIsCharged`. On real processes the payment now gets 400, and no call is made.

**Cost.** The example takes only names of up to 64 letters, digits, dots, hyphens and underscores.

**Reviewed.** A second model reran the first case on real processes: the payment gets 400 with no call, and the next is paid. The test fails with the fix taken
out. That every other field of a call is bounded was only read. Nothing was found.
