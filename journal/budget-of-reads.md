# What a read holds is counted before it is built

**The problem.** The gate counted an answer only while it was being written. Until then each route bounded itself, or did not. Reads of a long history, of long records
and of incidents each took a replica past 1 GiB under one token ([B72](bugs/B72-long-history-starves-others.md), [B73](bugs/B73-reads-held-uncounted-memory.md)).

**The options.**

| Option | Why not |
| --- | --- |
| A limit in each route | That is what had failed. |
| So many reads under way for each token | A small read now waits for the trail's commit, so a token needs hundreds. Hundreds of long ones fill the memory. |
| Hold the bytes at the gate, and refuse when it is crowded | The gate learns a size too late: 256 reads can begin before the first is counted. And a token's reads would get its orders refused. |
| Reserve a guess, and settle it once the size is known | Chosen. |

**How it works.** Every read of stored state passes `Service.Build`, and its function must return how much it kept, or it does not compile. `Build` first takes 8 MiB from the token's share, or 1 MiB for
one record. It then puts eight times the bytes that were read on the request's tab. `httpdoor.Guard`, which every HTTP route passes, closes the tab once the answer is sent.
There are 128 MiB, shared by the rule of `fair.Share`, and a token that holds under 2 MiB never waits. The factor of eight is an estimate, and was not measured.

**Waiting, and not refusing.** A guess is usually far too high, so a refusal on it would turn away a token's ninth small list. A read waits for room for up to 10 s, holding nothing, and then gets 429.

**Requests that read twice.** If a tab were the sum of its reads, an export that waits would use up its own share, and half-finished searches would wait for each other.
So a tab is its largest read. A request that holds something goes first, and one such always goes on if its token has no read under way. The first rule for this [deadlocked](bugs/N900-searches-waited-for-each-other.md). A door that gathers many pages must bound what it keeps of them.

**The guard is the backstop.** At first only the stored state was counted. An admin's lists, the placement and the console's refusals were not, and the console wrote its answers after their tabs had closed ([N1202](bugs/N1202-lists-outside-the-budget.md)).
Those now pass `Build` too. And `Guard` makes every read wait until its token has room, and puts whatever is written on the tab. So a route that counts nothing is still held to its share.

**What it does not cover.** Backups, of which there are at most four. Bodies and streams are counted at the gate.
