# Keys: revoking them, how long they last, and replacing the authority

A review of 8cd06f5 released doses with keys that had been replaced: certificates lasted ten years, and nothing could end one.

## What a revocation names

A list of serial numbers needs the stolen file or a record of every certificate, and grows with each daily renewal. Instead each
certificate carries a generation, and a revocation says "this node's keys below that generation". A node keeps one for each other
node, and the order in which they arrive does not matter.

## How a shim learns

| Option | Why not, or why |
| --- | --- |
| Believe any replica | One stolen key could revoke the four honest replicas. |
| Believe three replicas | A new replica needs a second mechanism, a cell with no majority can revoke nothing, and an admin's token alone could stop a cell. |
| A file on each machine | A key is revoked only where the file was copied, which was the fault of the old tokens. |
| **The authority signs, and anybody passes it on** | Chosen. The log, the connections and a file are then three ways to carry one statement. Whoever revokes needs the authority's key, but needs it for the replacement anyway. |

An authority revokes only its own certificates. Otherwise its thief could revoke every node for ever, and a new authority would not help.

The engine keeps only the act's record, and each replica's shell reads the acts and checks the signatures. Had the engine kept the
highest generation, an unsigned act could have hidden a true one. No goroutine watches a connection: each read and write compares two
pointers, and checks the certificate again only if they differ. Heartbeats see to it that there soon is a read or a write.

That left a node that starts knowing nothing. With no further rule, a wiped replica followed a revoked key into term 1,000. It now ignores
replicas until two have told it what they know. The price is that a replica which starts with only one peer in reach waits for a second.

## Lifetimes

A certificate must outlast a late renewal, a cell that was off, and a fast clock, all at once. Certificates of a day or a week would
turn each of those into an outage, and the quick remedy for a theft is revocation anyway.

| Part of a certificate's life | Days |
| --- | --- |
| Since the last daily renewal | 1 |
| A cell that is off, or renewals that fail | 36 |
| A clock that is fast | 8 |
| The whole lifetime | 45 |
| Backdating, for a clock that is slow | 365 |

Backdating was one day, so a replica 8 days slow would have refused every peer after each renewal. A year costs nothing, since nobody
can use a key before it exists, and stays under the 825 days in all that Apple's clients accept. A node whose clock is further out keeps its
open connections and can make no new ones. The cell goes on without it. If it is a system's only shim, that system is out of reach.

Expiry cuts no open connection, and renewal does not reconnect. Either would let a clock or a timer cause an election.

## Under load

Revoking every node's earlier key, or dropping an authority, cuts every connection, and the nodes redial. One run each, on one busy
machine at 1,000 orders/s, with 30 s of orders. The slowest order of a calm second waited about 580 ms.

| Outside systems | Slowest order around `keys --revoke`, ms | Around `authority drop`, ms | Failed or in doubt |
| --- | --- | --- | --- |
| With `settle` and `ordered` | 590 | 783 | 0 of 29,580 |
| With neither | 804 | 797 | 0 of 30,046 |

At first `keys --revoke` stalled the cell for up to 3.5 s. When both ends of a connection knew of the revocation, neither would write, so
neither had cause to read, and the connection lay there until its idle limit. A refused write now ends it
(`ALinkToARevokedKeyEndsWithoutWaitingToGoIdle`).

The guard on `revoke` first counted every replica that answered. In a run where two had failed to start, it passed a cell whose other three
were all still recovering. It now counts only those that count toward a majority.
