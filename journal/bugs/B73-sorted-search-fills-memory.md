# B73. Sorted FHIR searches held memory that nothing counted

**Showed.** With 4,600 orders, 120 connections that each asked for the ten latest by `authoredon` took a replica to 1,150 MiB.

**Found by** an independent model's test of storage.

**Cause.** Each search kept up to 5,000 records between its turns, and each record kept all of its stored bytes.

**Fix.** A search keeps only the records that may be on its page, and those keep none of their replies. What it keeps while it waits is counted against its token, which gets 429 if it holds too much. Its bound is now in records seen, and not in lists, which may be short.
`_total=accurate`, which gave every order on one page, is paged too.

**Cost.** A record's texts are copied once more.

**Test.** `TestASortedOrCountedSearchKeepsOnlyAPage`, and the script that first showed it.
