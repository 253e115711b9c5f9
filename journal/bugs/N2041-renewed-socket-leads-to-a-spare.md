# N2041. A renewed HTTP socket may lead to a spare

**Found** by an independent model's [test](../test-of-voids.md). It was older than format 13.

**Showed.** The address moved to a spare, while the first controller kept its sockets. The shim renewed them, within its epoch. The spare released a dose and lost its reply, and the address moved back.
The first controller's void passed every quiz, and the dose left twice, in 10 of 10 runs, with `store` or without. `lines` and `mllp` have one socket, and held.

**Cause.** A set of sockets is challenged once. A renewal proves that the old server still runs, but not that the new socket leads to it.

**Fix** (`connector/shown.go`). A set belongs to the first socket that passes a challenge or takes a call. Any other takes calls only once it has repeated that one's first reply, and another answer wears the set.
Sockets are asked only for the calls that wait, and to have one ready. No more are asked at once than a system that settles in turn would answer in a third of `timing.call`.
An error such as a 503 is asked again. Questions go on any socket, and a system whose calls all change nothing is left as it was.

**Cost.** Each socket in use costs one `settle`, which no proof for each socket can avoid. The challenge's socket is watched for 50 ms, once in a set, since a server may close it unannounced.
A set that passed no challenge makes its first call alone. A busy set goes on if `settle` stops working, but a quiet one gets no more calls. On a seeded clock, with 64 sockets, and then 2,000 calls of 100 ms in ten seconds:

| A `settle`, in turn, takes | Asked in an idle minute | Calls answered | Handed back unsent |
| --- | --- | --- | --- |
| 1 ms | 18 | 2,000 | 0 |
| 100 ms | 17 | 2,000 | 0 |
| 2 s | 12 | 312 | 1,688 |

On real processes, a cabinet lost each 25th call at 10 orders a second. One that keeps its sockets, one of HTTP/1.0 and one that closes them unannounced needed nobody, and no dose left twice.
One that takes 2 s to settle, in turn, had performed 48 calls after 27 s, with this fix or without, and the other orders waited. The core's repeats of a challenge swamp it, which is not mended.
With the fix its second 24 came later. Our first form timed a `settle` by the first call's reply, and put nine questions to it at once.

**What has no fix.** A server that closes each socket after one answer can't both say who it is and take a call on one. Take two runs in which a call's socket is silent, and all the others lead to the first database.
In one, that socket led there too and the call was lost. In the other it led to a spare, which performed it. The shim sees the same bytes in both, so either a restart needs a person or the second run doubles a dose.
There the shim trusts a socket that it opened together with the one that answered. Our first form trusted the successor of any socket that answered, which one move of the address fools.

**What is left.** A void, its quizzes and its repeat still have a socket each ([N2040](N2040-returning-controller-passes-a-spares-quiz.md)), even at a server that keeps them open.
So an address that alternates from one socket to the next could still pass a spare's void, until [N2200](N2200-alternating-address-passes-a-void.md).

**Tests.** `TestASetThatOneDatabaseHasNamedTakesNoCallToAnother` was the reproduction. `TestASetWhoseSocketsAlternateCallsOneDatabase` and the rest of `shown_test.go` are new.

| Option | Why not |
| --- | --- |
| Challenge each renewed socket at once | It was tried. An idle set of 64, at a server that keeps a socket for 5 s, asked 1,125 times a minute. A `settle` of 100 ms or more, in turn, was never free. |
| A new epoch for each renewal | A slow cell would never make a call. That is why sockets are renewed. |
| Ask once after each round of renewals, and wear the set if another database answers | It narrows the fault to a round trip. It is no proof. |
| Believe no void of a socket's first call | Most calls of a quiet system are that, so a restart would need a person. |
