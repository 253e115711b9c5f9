# A machine at a new address

A new address used to need a restart of every other node, one at a time. That is slow, and with two machines gone each restart stops the cell.
No address is in the log or on a disk, and nodes know each other by the names in their certificates. So only the dialling had to change.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do the others learn it? | From their own `unidose.toml`, which they already follow for new cells. | Through the log: shims and other cells have none, and a node that starts would dial old addresses until it had a majority. The node announcing itself: shims and lower ids are never dialled, and a stolen key could redirect the others. |
| What of a link that works? | It stays until the new address answers. | Cutting it at once, which we first meant to do. One mistyped file, handed to all, would then stop a healthy cell. |
| The old machine returns. | A connection with an older key takes no link from one with a newer key. `readdress` always issues new keys. | Remembering the newest key for good, which would lock out a node whose keys were restored from a backup. |
| Should `readdress` revoke too? | No, it prints that command. | Revoking needs a running cell, and a restore has none. |
| How does a Go client learn it? | While a replica is missing it asks for the placement every 3 s, and takes only the addresses. | Installing that placement: a client that knows a cell only by a proxy would then dial past the proxy. A header on `/readyz`, which needs no token. |

Two voters of one name were already impossible, by [numbered lives](trust.md). But the two machines took the name and the links from each other without end. The rule about keys ends that.
Where both processes share one folder they share the key too. So a replica whose file no longer has it where it listens dials nobody.

The client had a bug on the way, [N660](bugs/N660-redirect-to-an-unlisted-replica.md).

## What was seen

`TestTwoMachinesRejoinAtNewAddressesThoughTheOldOnesReturn` moves two replicas under load, one with its disk and one without. It starts both old machines with their markers, and kills two other replicas, so that every commit needs both new ones.

We also followed the page once in six network namespaces, with three cells at 1,500 orders a second. The host that moved had three replicas, one of them a leader, and two standbys. It came up empty, and the old machine was then started again.
None of 61,100 orders failed, and the audit was clean. In a second run a whole zone was cut off with its shims, replaced at two new addresses, and reconnected.
Another zone was then cut off, and two hospitals moved between cells. None of 10,333 orders failed.
