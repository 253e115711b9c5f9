# N2281. Slow links put a healthy system on probation

**Found** by `TestOrdersAreServedWhileEveryLinkIsSlow`, when another change moved its random draws. It failed under 3 of 48 seeds, and under 1 of 12 before that change.

**Showed.** With 1.2 s on every link, a shim took 4.8 s to open its next epoch. Two ticks that count could fall within that, so the cabinet went on probation. It took one call at a time, and an order missed its deadline.

**Cause.** After a tick that counts, the next waits for the replies to the calls before it. That wait was capped at a second, though the way to a shim and back took 2.4 s.

**Fix.** The cap grows with the time on the links (`replica/lag.go`). All 48 seeds pass, and the test is unchanged.
