# Reserves: built, measured, removed

**Problem.** Across zones the leader's machine is 70% busy at the peak, and more than half of that is the test network
handling its packets. A commit needs two followers, and we send every entry to four.

**What was built** (commit `c00d25f`). The two followers that answered first get each entry at once. The others get
entries with the news of a commit, and sync and acknowledge many at a time, which makes 8 messages an entry in place of 12.
Every tick, and whenever a commit is late, all four race again.

Added p50 / p99 in ms at 3,000 orders/s, in alternating audited runs of 7 s, sorted by the machine that led:

| leader | without | with |
| --- | --- | --- |
| a1 | 43 / 65 | 50 / 76 |
| a2 | 44 / 64, 41 / 57 | |
| a3 | 55 / 91, 55 / 84 | 55 / 85 |
| a4 | | 41 / 61, 43 / 62, 43 / 65 |

**Why it lost.** No gain shows, and the leader's machine was as busy as before. It was a hundred lines and a new word.

**Wrong guess.** A sketch of it had seemed to cut p99 from 74 and 80 ms to 58 and 62. But quick machines had led in those
runs, and which machine leads moves p99 by 25 ms. Compare only runs with the same leader.
