# T2. A flood moved the lead

**Showed.** `unidose-lab chaos --floods 30s` failed with one election, and often with 503 from the flooded replica's `/readyz`.

**Cause.** The floods keep thousands of goroutines ready to run, and the loop waits among them, since Go has no priorities. The leader then looked far slower than its peers and handed over, or was given up after 120 ms. `/readyz` tells anyone who leads, so a flood can follow the lead.

**Fix.** The floods of [A3](A3-unpaid-http2-requests.md), [A4](A4-unpaid-hl7-messages.md), [S2](S2-wordy-hl7-message.md), [S6](S6-nested-brackets.md) and [S7](S7-unread-stream.md) are mended, and were added to the test. A stream's bad lines wait in a list, and not in up to 8,192 goroutines. And a replica counts as flooded for 3 s after a port was full of strangers or throttled a connection. It is then let off half an election timeout of delay, and its peers wait the whole timeout for it. If it is slower than that, it gives way like any other.

**Test.** `TestAFloodMovesNeitherTheLeadNorTheClientsUnlessItCripplesTheLeader`. The limits of `chaos --floods` are unchanged.

**Cost.** Heartbeats have a new field. Honest orders stay with a slower leader during a flood, and its death then takes 400 ms to notice, and not 120.

**Reviewed.** A second model read the change, and found nothing.

At 451a28c, with the new floods, one run on 18 cores had no election, served every honest request within 2.8 s, and peaked at 656 MiB. Its audit failed for a fault of the
load's own clock, [N66](N66-history-drifts.md). An earlier run, on a machine that was overloaded fourfold and before S2 was mended, had three elections.

At fc7ab43 it passed three times running on 8 cores, with its limits unchanged. Every honest request was served, and every audit was clean.

| Seed | Cores | Elections | Slowest honest request, s | Largest replica, MiB |
| --- | --: | --: | --: | --: |
| 1610813133 | 8 | 0 | 1.8 | 660 |
| 4276369749 | 8 | 0 | 1.9 | 656 |
| 1040595624 | 8 | 0 | 2.2 | 645 |
| 1929031554 | 4 | **1** | 3.2 | 651 |
| 937370518 | 4 | 0 | 4.6 | 645 |

The last two came first, with the 13 nodes, the floods and the honest clients all on four cores. In the one that failed, the leader was not heard for 470 ms, which is
beyond the 400 that a flooded replica is allowed. No build was changed between the five.
