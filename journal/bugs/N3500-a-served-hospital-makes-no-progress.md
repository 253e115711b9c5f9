# N3500. A hospital whose logs were given makes no progress

**Open.** The simulator found it, with seed 72440607977562 of the serial sweep.

**Shows** after `unfence --without`. The failure has the words of [N3102](N3102-waiting-hospitals-fill-the-room-for-bills.md). It has not been traced, so it may have another cause.
