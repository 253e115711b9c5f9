# An older build as the oracle

**Problem.** Tasks, lanes, the programs of `once` and the records were to be rebuilt for speed, with no change of behaviour. The audit and the serial checker accept
any correct behaviour, so they can't show that nothing has changed.

| Option | Verdict |
| --- | --- |
| A copy of the old engine in the tree | `once` and the pharmacy are linked to the engine, and were changing too. All three would have to be copied, and later deleted. |
| Comparing the fingerprints of whole runs in two builds | Any change to the replica, the shim or the digest changes every run. Those were being changed at the same time. |
| **Replaying each run's logs in both builds** | Chosen. It needs only an older `unidose-lab`, so any later rebuild can use it. |

The simulator keeps each cell's committed entries in a tree, which forks where the cell was restored. Each branch is a log. A build gives it to a fresh engine, which it saves and restores
at entries drawn from the seed. A third of the logs are never restored, since a restore hides what only a long life gets wrong.

After each entry it lists the votes, receipts and records that ended. After one in 32 it also asks for the tasks in flight, doubts, holdups, epochs, incidents, exports and some histories.
If the builds differ, both play again and ask after every entry, to find the first. Records are decoded, so their encoding may change. Checkpoints and the digest are not compared.

It adds about a fifth to a seed: 100 seeds took 45 s of processor time without it, and 55 with it.

| Planted, and played on 40 seeds | Failed by the other checks | Failed by the oracle |
| --- | --: | --: |
| Tasks run after each item and not after 64, so calls are numbered in another order | 0 | 17 |
| A doubt lists only one of the orders behind it | 0 | 3 |

**Crowds.** A seed has at most 100 orders, in bursts of 12. That seldom fills a run of 64 items, which is where a staged engine would go wrong. So `--crowd` places four times as many, in bursts of up to 300.
We first tried ten times as many, under the usual minute for coming to rest, and 8 seeds in 100 ran out of time. A thousand orders in one lane can need 200 s. All eight came to rest
once that limit grew with the orders, as it now does for a crowd alone. Ten times cost 7 s a seed, which is why it is four.

Crowds soon found two things that ordinary seeds had not. The old engine listed a patient's running orders by a 16-bit hash, and the new one lists them exactly. Their caller filters them, so we gave the oracle the exact way too.
The other was [N620](bugs/N620-switchover-notes-no-wait.md), which both engines had.

**A slip.** The first older build that we cut already had one of the changes that it was to judge. It is now the commit before the rebuild, with only the deliberate changes carried over.

**What it can't show.** A bug that both builds have. Anything about another application than the pharmacy. Anything that needs thousands of orders in flight, for which
`unidose-lab engine` prints a hash. A deliberate change of behaviour must be carried over to the older build, or the two differ.

**The sweep of d669853b,** with 2bf2b9a0 as its oracle, played 30,000 fresh seeds and no crowds, in 18 minutes on 32 cores. The builds never differed. One seed failed another check.

| First of 5,000 seeds | Failed |
| --: | --- |
| 149952263639900 | 0 |
| 154679409118588 | 1: seed 154679409122329, with no progress. The check was wrong ([N710](bugs/N710-probes-before-a-forgotten-date.md)). |
| 149802071189832 | 0 |
| 235632829434559 | 0 |
| 121606928492249 | 0 |
| 68106791142269 | 0 |
