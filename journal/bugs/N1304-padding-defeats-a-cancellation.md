# N1304. A NUL after its last segment defeated a cancellation

**Found by** an independent model's test of the clients and connectors.

**Showed.** A cancellation that ended with its ORC-2 was refused as broken off, if a line with only a NUL or a Ctrl-Z followed.

**Cause.** Any stray line might be the rest of the field before it.

**Fix.** One of control characters alone is the rest of no field. It still gets the message's new orders refused.

**Cost.** None.

**Test.** Two rows of `TestNothingElseInItsMessageDefeatsACancellation`.
