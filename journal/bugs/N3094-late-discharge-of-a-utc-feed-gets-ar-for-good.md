# N3094. A UTC feed's discharge gets AR for good once it is half an hour late

**Open.** An independent test found it.

**Promise.** Messages are safe to send again, and a restore asks for that. The changelog asks for `time_zone` only of a feed that "does not keep UTC".

**How it shows.** A stalled feed, after an ordinary outage. A feed with no offsets keeps UTC, and all its discharges get AA. Once one has waited in its queue for over 30 minutes, it gets AR at each sending, until an operator sets `time_zone`.
That discharge is made, but an MLLP sender retries it, and the discharges and merges behind it never come. Every run.

**a0470668.** No, it got AA.

**Cause.** `readLeaving` can't tell a late MSH-7 from a zone to the west.

**Fix to try.** This may be the price of B214. Then the changelog and the manual should ask every feed with no offsets to set `time_zone`, even to UTC, and `check` should say so.
