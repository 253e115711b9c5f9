# N3102. Hospitals that wait for a log can fill the room for deferred bills

**Found by.** The simulator, under seed 192303542185236598. The run has spares, and no handover.

**Showed.** A cell was unfenced without billing's log. A hospital that needed no missing log got 429 and `deferred_full` for a minute.

**Cause.** The run allows eight deferred orders, and the hospitals that waited had nine, which can't be billed until the log comes. The manual says that all new orders then get 429. But the contract says that `--without` serves every other hospital.

**Open.** It takes five million deferred orders by default. To excuse it in the check was tried, and not taken, since the contract is on the check's side. The fix to try is to leave the waiting hospitals out of that count.

**Test.** That seed, in `open-seeds.txt`.
