# Keepers: the path that was not taken

A restore loses the log's tail, and rebuilds it from the outside systems' action logs. *Keepers* would keep that tail: three small processes away from the cell, which store its committed entries and have no engine and no vote.
A replica would apply an entry only once two keepers had synced it, and a keeper would append an entry only if it named the hash of the last. A restore is then a power cut, and nothing is rebuilt.

[The prototype](keepers.patch) is for ecc3a521. It has 340 lines, and lacks TLS, encryption and markers. [The model](keepers.pml) is for Spin.

| Trial | Result |
| --- | --- |
| Three times at 500 orders/s: a backup, more orders, and then every replica, every shim and one keeper destroyed. No action log was given. | It served 2 to 4 s later. Of 29,922 orders none failed, and no call was made twice. The last 400 acknowledged records of each run were unchanged. |
| A cancellation of an order that was dated ahead, an override and a revocation, all after the backup | All held. |
| The same loss with no `settle` | 269 doubts, which `reconcile` cleared. |
| Five old disks, and no shim that remembers | 503 and one dose. Without keepers, two doses. |
| One keeper down, and then two for 6 s | It served, and then gave 503 and made no call. No order failed. |
| In the model: three rival cells, three entries, and one keeper rolled back | One history in every state. Five weakened rules each break it. |

An order takes four commits, and each would wait for the second keeper. In the simulator, with three zones:

| Round trip and sync to that keeper | None | 1 ms | 11 ms | 31 ms |
| --- | --: | --: | --: | --: |
| Added wait of one order, ms | 8 | 12 | 52 | 132 |

Three keepers took 45 to 75 µs of CPU an order, and the log has 320 bytes an order. The p99 under load is unmeasured: on a starved machine it was 230 to 310 ms with no keepers, and 250 to 4,700 with them.

## Why not

- They add a second quorum to every commit, and a new way to stop every hospital. With two away the cell must answer 503, since a keeper that is cut off can't tell a dead cell from one that went on without it.
- They would add about 1,200 lines, and delete little while older backups must still bring back their lost time. About 2,400 more could go only in a release that demands them.

[The horizon](horizon.md) ends the doubled dose for no cost to an order.

## Other ways

| Way | Verdict |
| --- | --- |
| Keep only the admission, and hide the wait behind the formulary | Still a guess. A cabinet call's id has the order's position, which equalled its admission number in 1.2% of orders. |
| Wait once, for the cabinet call's own entry | Sound for doses, at a quarter of the wait. But acknowledged orders would return to doubt. |
| S3 as the keeper | A chain of conditional puts is serial. At an assumed 50 ms each, an order waits about 300 ms more. |
| Learners, or a standby cell | If nothing waits for them the tail is lost. If entries wait, they are keepers with an engine. |
| Distant zones | The best answer to a lost site. They do nothing for five destroyed disks. |
