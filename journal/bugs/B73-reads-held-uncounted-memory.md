# B73. Lists and reads of incidents held memory that nothing counted

**Found by** two independent models' tests, of storage and of the JSON door.

**Showed.** Lists of 1,000 orders with 30 KB replies, on 60 connections, took a replica to 1.3 GiB. So did unread answers with one order's 512 incidents.

**Cause.** A page was bounded by count alone, and incidents were shown outside any turn. Neither was counted until it was written.

**Fix.** Both are within [the budget of reads](../budget-of-reads.md), as is the list of refusals. A page of a list ends at 4 MiB, with a `next`.

**Cost.** A page may be shorter than its `limit` and yet not be the last. While it runs, a scan still reads up to twice its limit of records, but only two run at a time.

**Test.** `TestAnAnswerIsCountedUntilItsClientHasTakenIt` and `TestAPageOfLongRecordsEndsEarlyAndTheNextGoesOnFromIt`.
