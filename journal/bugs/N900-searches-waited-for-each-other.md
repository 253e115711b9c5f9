# N900. One token's searches waited for each other in the new budget of reads

**Found by** an independent model's test of that change, before it was released.

**Showed.** Of 100 FHIR searches at once for a patient with 250 doses, 29 got 429 after 10 s. All the token's reads stood still meanwhile.

**Cause.** A request that reads twice kept its tab while it queued again. Only tabs over 1 MiB skipped the queue, so 65 just under that filled the share. I had seen that this could happen, and wrongly guessed that plain use would not reach it.

**Fix.** A request that holds anything goes to the front, and is let in if its token has no read under way. One that grows while the token's other requests hold the whole budget gets 429.

**Cost.** While a share is full, such requests finish one at a time.

**Test.** `TestRequestsThatReadTwiceDoNotWaitForEachOther`.
