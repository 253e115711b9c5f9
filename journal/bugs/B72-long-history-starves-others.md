# B72. Reads of one long history got other hospitals' orders 503

**Found by** an independent model's test of storage.

**Showed.** One token read a patient's 20,000 doses on 300 connections. The replica reached 1.1 to 2.5 GiB, and refused up to half of another hospital's orders.

**Cause.** Such a read took no turn and no share. One token could have all 256 places, each building megabytes.

**Fix.** It now takes from [its token's budget](../budget-of-reads.md) first. So a token has at most eight under way, or 64 reads of one record, and fewer while its long answers are unsent.

**Cost.** A token's further reads wait.

**Test.** `TestEveryRouteCountsWhatItReadsAgainstItsTokenBeforehand`.
