# B69. An outage under load took the replicas past 1 GiB

**Found by** an independent model's test of storage.

**Showed.** At 6,000 orders a second, with the cabinet's shim stopped for 24 s, all five reached 1.6 GiB. With 16 KB replies from the formulary, 700 a second were enough.

**Causes and fixes,** from heap profiles of one replica.

| Cause | Size | Fix |
| --- | --- | --- |
| Admission counted orders, and not bytes. | 131,072 orders take 260 MB, and 50 MB more in each copy of a checkpoint. Pebble holds about seven copies of the compressed one. | A cell has fewer places if its tasks weigh over 24 MiB (`engine/weight.go`). |
| The store copied each checkpoint twice more, to encode and to compress it. | 100 MB, each second | It compresses a megabyte at a time, into the same format. |
| The collector allowed 1.5 times the live heap as garbage. | 600 MB | Only what has pointers earns that much. |
| A replica that caught up kept the engine of every checkpoint in one job. | 350 MB | It keeps the last, which alone is written. |

The last showed only once the others were mended, on a starved machine, half a minute after the outage.

**Fewer places, and no second budget.** The places are the limit divided by the tasks' mean weight. So the shares of hospitals, of instances and of stranded orders all follow with no new rule.
A budget in bytes beside them would have needed each of those three again. The price is that a light order counts as a mean one: beside a dead instance with the longest replies, another instance may be held to some hundreds in flight.

**Replies come after admission.** While the formulary is away, orders are light, and all grow at once when it is back. So each unfinished call counts for its instance's recent mean reply.
An instance that has never replied counts for nothing, so the very first replies of one can pass the limit.

**Measured,** as the largest replica's resident MiB. Each is one run, with two threads a replica on a machine at four times its load. The long replies were random, so they did not compress.

| Run | Before | Limit of 40 MiB | Limit of 24 MiB |
| --- | --: | --: | --: |
| 6,000 a second, cabinet away for 24 s | 1,436 and 1,283 | 933, and then 1,262 by the last cause | 772 and 767 |
| 700 a second, 16 KB, cabinet away for 24 s | over 1,800 | 966 | 800 |
| The same, formulary away for 13 s | | | 680 |

Replies of 60 KB took 807 MiB, and 16 KB with billing away 813.

**A short outage.** With 16 KB replies and the cabinet away for 13 s, 14,589 of 18,900 orders met 429, and none failed.
At 3,000 usual orders a second the limit is not reached in 13 s. That run could not be judged: at six times the machine's load, neither this build nor the one before cleared its backlog. Here 1,944 and 153 orders failed at their deadline. The earlier build, side by side with the second run, served half as many and ended none of the rest. It should be repeated on a quiet machine.

**An earlier attempt** ([patch](../B69-attempt.patch)) had a replica refuse every order while its latest checkpoint was over 32 MiB. That kept 808 MiB, but one instance's outage got all hospitals 429, and incidents could have kept an idle cell full.

**A wrong turn.** A reply at first counted both as expected and as held until the next tick. That got other hospitals 429 for a tenth of a second, which the new test caught.

**Cost.** By default a cell holds about 70,000 orders where it held 131,072. That is 23 s of the peak, and the rest get 429, so none fails. The limit waits for `upgrade`, and the other three fixes do not.
A large heap is collected more often. In a profile of the recovery, the collector was not among the 45 costliest functions. Capacity was not measured again.

**Tests.** `TestLongRepliesTakeOnlyTheirInstancesShareOfTheBytesInFlight`, `TestLibrary1CountsNoBytesInFlight`, `TestACheckpointIsCompressedWithNoCopyOfItsEngine`, `TestALargeHeapEarnsRoomByItsPointers` and `TestAJobThatCatchesUpHoldsOnlyOneSavedEngine`.
