# A test of the fixes to storage, consensus, memory and versions

It was played on real processes, at commits from 9f2bff10 to 0e306a20. Each node had two threads, and the machine was at four to ten times its load.

## Finds

1. **A bad bit in Pebble's options cost each sender of a snapshot its disk.** With the bit on four replicas, and a new disk in the fifth, all five went blank and the cell was fenced. 255565ae fixed it, and the case now holds.
2. **A bad sector in the manifest's mirror kept a sound replica from starting.** This was new. 255565ae fixed it, and the case now holds.
3. **A mended log lent no entries from before its checkpoint,** so a laggard was set aside though four peers had its entry. So was a log whose writes after the gap had only a head. cf96221d fixed both, and both cases now hold.
4. **N940's test is weaker than it was.** See the tests below. It was open when this was written.

## What held

| Tried | How | Result |
| --- | --- | --- |
| Rolling upgrades | Five runs from 6b4191c7 and four from 3db4aa1d: forward node by node, back, forward, `upgrade`, and a kill of each replica. Stand-ins and a shim were killed between steps. The load had cancellations, overrides, and HL7 and FHIR orders with two numbers. Three runs had no `settle`, and reconciled their doubts. Five confirmed the time on mixed builds. | No divergence, exit or refused disk. Seven runs had their 10,427 JSON orders checked in full, and none was lost or wrong. The other two had a retention of 10 s, and were checked only for exits and doubled calls. |
| Orders with two numbers | In those seven runs. | Some were dispensed under both numbers, on either build, until `upgrade`. None that began after it was. Operators should be told not to put the raise off. |
| Going back | 16 kills, wipes and pauses, with a random build at each start. Both earlier releases were also started on mended logs. | Each opened its disk. Stale mirrors stay while the old build runs, and were gone after the new one's start. |
| Mending | About 150 flipped bits in logs, labels, manifests, Pebble's logs, mirrors, tables and segments, over 28 kills of a whole cell under load. | No disk was set aside, and no call doubled. Two of the three runs had their records checked, and none changed. |
| Bad sectors on btrfs | The manifest, Pebble's log and its mirror, the label and its mirror, the options, a table and a parity, each on three replicas. | All served. |
| Lending by slot | 3db4aa1d ended a segment at different slots. All five were upgraded and then damaged. | All five mended. |
| Purging | A retention of 20 s, a rollback in between, and one replica gone. | A plain search found the patient in two files at 30 s, and in none at 41 s. |
| A hung disk after a power cut | Four times, the last leader's, after its followers had been paused. That its log was the longest was not checked. | The others served within 3 s, and the records were right. |
| A slow snapshot | Each sync took 3 s. | It arrived at the first try, in 111 s. |
| Plain load | 3,000 orders a second for 15 s. | No 429, and 135 MiB. |
| A full cell | Replies of 30 KB, the cabinet away for 12 s, and a replica killed every 3 s. | 429 at 830 orders, no failure or divergence, and 775 MiB. |
| A formulary that had never replied | Replies of 16 KB, and up to 22,000 orders waiting. | No failure, and 775 MiB. |

## What did not always hold: an outage of 13 s at 3,000 a second

| Away | Build | Result |
| --- | --- | --- |
| The cabinet's shim | 6b4191c7, and the new one | Each recovered at once, with no failure, in about 480 MiB. |
| The cabinet's shim | New, and overloaded before the outage | Mostly 503 for up to three minutes. At least 40 orders failed at their deadline. 721 MiB. |
| The formulary's shim | New, twice, and 6b4191c7, once | Almost none of the 42,000 waiting orders was acknowledged in the minute that followed. Answers were mostly 503 or none, and in the two runs that were looked into the leader changed several times. 764, 707 and 835 MiB. |

The earlier release does the same, and no 429 in these runs was for a full cell. So the bound in bytes is not the cause. It looks like the known storm of resends on two cores, but that was not shown.
It should be played on a quiet machine, since P13 is at stake, and since b3f6e350 says that no overloaded leader is lost.

## The changed tests

- **`TestAnOutvotedReplicaShowsInTheMetrics` (N940) is not as strict.** Its fakes now open an epoch every few milliseconds. The counter is 12 to 14 when it passes, because it looks for a text that ends in `1`. Before, it was exactly 1. A planted double count passes it, and fails the earlier test. It still catches no count, and the blame of an honest replica.
- `TestNobodyCanVouchForADiskThatWasSetAside` is as strict. It damages both labels, and demands the same.
- `TestDamageInAnyOtherFileStopsItsSender` is as strict. It still damages the manifest itself.
- `TestACellThatForgotACancellationWhileFarAheadServesOnceItsTimeIsConfirmed` is stricter. It demands service at once, and still sends the cancelled order, two days later. It would be better still if it also sent that at once.
- `TestACellStartsByItselfAfterAPowerCutThoughOneDiskHangs` is stricter, since it avoids no case.

## Leads

- Dates after wrong clocks were only read. No real process was given a wrong clock.
- A failed sync or a full disk at a mirror, and a bad sector in the Raft log, were not played.
- A task's weight leaves out its other names and its `why`.
- A replica sometimes logs, as an error, that only another build may decide its log, and tells the operator to go back. That showed in one rolling upgrade, and twice among kills on mixed builds. It cleared by itself.
- The bound of 1 GiB before `upgrade` was not measured.
