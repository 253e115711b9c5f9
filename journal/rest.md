# A vendor's REST API, and its abilities

## The problem

No vendor speaks our envelope. Each user had to write an adapter, which was not replicated, and on which the first promise then rested.
A trial with hand-written adapters made 3,000 payouts, with kills, 3% errors and 0.5% slow calls:

| The adapter | Left for a person | Paid twice |
| --- | --- | --- |
| only translated | 35 to 82 | none |
| took a lookup's 404 for a void | not recorded | 14 |
| sent the call again under its key | none | none |

## Where a call is sent again

| Option | Why not, or why |
| --- | --- |
| The connector retries under the key. | It needs no change to a core. But the shim knows nothing of deadlines, cancellations or a person's void, and a shim that was killed retries nothing. |
| The connector answers `settle` by a lookup or a second sending. | A question has no request, and may go on a new connection, because it performs nothing. This one could perform after the restart on which `--void-absent` relies. |
| **The engine votes for each.** | Chosen. The binding keeps the request, only for systems with these abilities, so any shim can send it. It goes on the epoch's connection, like a call. |

The design calls the second sending a replay. That word already means feeding action logs to a restored cell, and *resend* is what clients do. So it is a *redelivery*.

## What may void a call that was redelivered

Three reports void an attempt with no person: a handed-back call, a closing shim's last number, and now `not_performed`. All three speak of the first sending only,
and all three already asked `contradicts`. So one case there covers them.

A person's void carries the count of redeliveries that was listed before they looked, and the engine refuses any other count. A time in place of the count
was the first idea, but `listed_us` is the leader's clock and decides nothing. To refuse all voids while redeliveries go on was the second. A vendor that stores its 500 under the key
would then hold a bill for twelve hours. `resolve` does not fill the count in by itself, since its own listing comes after the person's check.

## When a key no longer protects

The first draft asked only whether the open epoch has `idempotency`. An operator who adds it to clear old doubts would then have doubled each: their first sendings had no key.
So the binding keeps the key's life and a hash of its terms: the mapping's request side, the address, the last lifted fence and any step of the cell's time.
Replies are left out of the hash, so that mending one and restarting the shim clears the doubts that it caused.

The usual answer to a key whose first request is still under way is 409, and vendors also use 409 for an empty bin. A bare `{status = [409]}` would have rejected an order whose drawer was
opening. So an error answers a redelivery only by a rule with a `when`.

## An exchange that ends with no reply

To put such a call in doubt at once looked natural. But a call in doubt leaves the window, and a proxy gives 502 in a millisecond. Every waiting order would have
gone into doubt before the system was found silent, and each probe would have been followed by the next at once. So the call stays awaited until its time is up, as before, and
only its follow-ups start early. A read-only call is given up at once, unless its system is on probation. Sixteen errors in a row begin a probation, and each error then rests the system
for a second. Without the rest, refused probes follow each other so closely that bills are never parked.

One 503 from the formulary held its order for 30 s. It now fails in 0.1 s, or with `repeatable` is asked again after 0.2 s.

## Checking a mapping against types that read themselves

The pharmacy's requests write their own JSON, and its replies need different fields in different cases. To add declarations would have changed every application.
So a request's fields are those that an empty one writes. A reply is tried on a sample: the mapping is refused if the sample passes with all fields and fails with only the mapped ones.
The fields that `unfence` needs are found likewise, by leaving each out of a sample for `Rebuild`.

The TOML library gives lines only for its own errors. Its parser is walked once more for each value's line.

## How it held

The test in `interop/rest_test.go` puts all four systems behind nginx, with 3% errors and 0.5% slow calls, and kills two leaders and five shims in 30 s. One run of each:

| Abilities | Orders | Failed | Unfinished | Performed twice |
| --- | --- | --- | --- | --- |
| All | 2,926 | 0 | 0 | 0 |
| All but `idempotency` | 2,926 | 0 | 147, after 10 s | 0 |

Three more runs were made by hand, once each, and no order failed in any. A `repeatable` formulary lost its shim for 3 s at 1,000 orders a second, which used to fail 400.
A vendor that closes each connection took 100 calls a second, at the cost of an epoch for each batch. One of two instances answered 502 for 8 s, and then both had their token changed.

A quarter of the simulator's stormy runs have vendors. Of its first five planted bugs, four are caught within three such runs. A void that ignores redeliveries took 37.
The first real run found that two systems could not share an address, as those of one vendor do.

## A system in Go, and trying one

A function is a `Connection` like any other, so neither core knows of it. `Settle` voids only by returning `ErrNotPerformed`. A nil reply was the shorter spelling, but one forgotten
`return` would then perform a call twice. The example gives `Settle` a table of its own rather than using redeliveries, because those end at the deadline and a void does not.

`try` can't make a real system slow. It times one call, and then asks `settle` at the start, a quarter and a half of three more. Both connections are opened first, so that no handshake
spoils the race. Its tests have a server for each flaw: one that forgets voids, overlooks calls under way, ignores keys or finds any call.

## Voiding absent calls while orders flow

The runbook said: list the doubts, restart the system, read its log. Under load each restart put the calls that were out in doubt, so it never ended. To stop the shim first ends it.
But a command can't stop a shim on another machine, and one shim may now front thousands of cabinets. So `reconcile --guided` has the cells hold back one instance's calls, by an act.
The hold lapses after 10 s unless it is renewed, which is under half of the deadline. One that had to be lifted would leave a hospital without its cabinet whenever a terminal was lost.
Only its beginning and its release are kept as acts. No promise rests on it: the list, the restart and the log come in the same order as before.

## What was left out

Form bodies, conversions of values, and polling after a 202. `net/http`'s client is not used for calls at all, since it retries a request that has an `Idempotency-Key`.
It is used for tokens, through `golang.org/x/oauth2`. That library's cache is not: it can't drop a rejected token, and it makes callers wait for each renewal.
