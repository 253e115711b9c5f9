# B56. Empty lines on streams took a replica past 2 GiB

**Found by** an independent model's test of the JSON door.

**Showed.** 300 streams of 64,000 empty lines each, from one ordering token.

**Cause.** The gate evicted the connections, but each stream went on turning its buffer into lines, and what a closed connection holds counts against nobody. Bad lines are answered at the pace of mistakes, so they all stayed.

**Fix.** A stream reads nothing once its context has ended, nor while 1,024 lines that the door refused wait for their answers. So a file of 50,000 bad lines also no longer counts as 200 MB against its token.

**Cost.** Good lines behind more than 1,024 bad ones wait for those to be answered. Before, they could get 429.

**Test.** `TestAStreamKeepsFewBadLinesAndReadsNoneOnceItsClientHasGone`.
