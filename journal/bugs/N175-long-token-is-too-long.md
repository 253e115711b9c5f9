# N175. A JWT in MSH-8 got a good message, and the resend of a dispensed one, refused as too long

**Showed.** At a real cell. A message of 64 orders was dispensed with a plain token. Its resend with a JWT of 1.2 KB got AE `too_long`, with no word of the 64 doses that had left.
New messages of that size got the same, as did a single order with a JWT of 11 KB, which the HTTP doors take.

**Cause.** The bound of [S2](S2-wordy-hl7-message.md) counted the token with the rest of MSH, once for each order. So did the look-up of [N17](N17-too-long-for-a-resend.md), and the cell was never asked.

**Fix.** The token does not count. Anything else in MSH-8 still does, and the sender still pays for the time that the token takes to read.

**Test.** `TestALongTokenDoesNotMakeAMessageTooLong`. At the real cell, all three then got AA, and the resend released nothing more.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix, and timed eleven forms of MSH-8, of up to 240 KB, from a stranger and with a good token: plain, escapes known and unknown, hex, repetitions, components,
subcomponents, spaces and a null. That found [N180](N180-token-is-read-again.md). Only the token itself goes uncounted, and 64 orders behind one of 16 KiB took 11 ms.
The count can't fall below zero, since no escape makes a text longer and MSH is always among the segments that are counted. No test was replaced.
