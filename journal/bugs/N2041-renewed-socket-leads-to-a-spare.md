# N2041. A renewed HTTP socket may lead to a spare

**Found** by an independent model's [test](../test-of-voids.md). It is open, and older than format 13.

**Showed.** The address moved to a spare, while the first controller kept its sockets. The shim renewed them, within its epoch. The spare released a dose and lost its reply, and the address moved back.
The first controller's void passed every quiz, and the dose left twice, in 10 of 10 runs, with `store` or without. `lines` and `mllp` have one socket, and held.

**Cause.** A set of sockets is challenged once. A renewal proves that the old server still runs, but not that the new socket leads to it.

| Option | Why not |
| --- | --- |
| Challenge each renewed socket | A server that closes a socket after one answer would get no call. One that settles slowly, and in turn, would do little else. |
| A new epoch for each renewal | A slow cell would never make a call. That is why sockets are renewed. |
| Ask once after each round of renewals, and wear the set if another database answers | It narrows the fault to a round trip, and is the next thing to try. It is no proof. |
| Believe no void of a socket's first call | Most calls of a quiet system are that, so a restart would need a person. |

**A fix is written, and not merged:** [`N2041-attempt.patch`](../N2041-attempt.patch), against 61e171b0. A socket takes calls only once it has repeated its set's first reply, and sockets are asked only as calls need them.
Its reproduction passes, and so do the connector's tests under the race detector. The patch has its figures, and a proof that a server which closes each socket has no fix.
An independent model's test, whose record is in the patch, advises merging it: 0 of 32 stories doubled a dose, against 20 without it. The whole CI has not run on it.
It costs: at 200 ms a call, a burst's median rose from 0.5 s to about 1 s. Without `store`, a cold burst's first call goes alone, and needs a person if it is lost. And with a `settle` of 2 s a burst gains one socket every 2 s, and a quiet set gets no calls if `settle` breaks.
It found one more fault, which is not mended: after lost calls, the core's repeats of a challenge swamp a system that takes 2 s to settle in turn, as in [N1545](N1545-given-up-questions-swamp-a-slower-settle.md).
