# Bad replies

**The problem.** One valid reply of 66,000 bytes put 9,340 orders in doubt. The connector treated a long line as a broken
connection, so every call on it was in doubt, and each new epoch's `settle` fetched the same line again. A malformed reply did
less harm, but it was dropped as if it had never come: its order held its bin for 30 s, and a quiet cell took it for silence.

**What a bad reply proves.** We sort whatever comes by how much can be known from it without a guess.

| What came | What is known | What the cell does |
| --- | --- | --- |
| One call's id and one `reply` object, which is too long or can't be read | The system has done with the call | The call is in doubt, and leaves its lane if it can |
| Something that names a call, but is not plainly a reply or a void | The system is alive | The call is in doubt, and holds its lane |
| HTTP's 503, HL7's AE and the like | Nothing: a proxy says that for a dead system | It waits, as for a lost reply |
| Something that names no call | The connection works | It is blamed on the calls that were out, once they are overdue |

**Options for a reply that is too long.**

| Option | Verdict |
| --- | --- |
| Raise the limit | It only moves the edge, and each reply is stored five times for a week. |
| Cut it down to the fields that we need, and go on | Nobody would wait, but a record holds each reply *as the system gave it*. We let only `reconcile` do this, because a person runs it, and the result has a `manual:` ref. |
| **Report it through the log, as a `BadReply`** | Chosen. It is a command of its own, because a `Reply` with no body means void. |

**How near we get to "only its own order".** A call in doubt holds its bin because it might still be performed after a later
one. A call that has a reply can't be, so it leaves the lane. The serial rules still make some others wait:

- The same patient's orders for that drug, or one that interacts, if the cabinet's reply is the bad one. Their limit depends on it.
  While such an order waits, it holds its own bin.
- The bin, if the drug is controlled and the cabinet's reply is the bad one. The register's log must be in position order, and this
  order's entry needs `remaining`. Later doses would be released with no entry, so they are held back instead.
- The bin, if the reply is so garbled that it might have been a void.
- Everyone, under `--ordering total`.

A bad reply from the formulary fails its order at the next tick, or after one `settle` if there is that. To wait out the
deadline would hold the order's bin for 30 s.

**Asking again.** `settle` is asked at once, in case the damage was done on the way. Then the waits double from 6 s to 192 s,
whatever happens to epochs. Each such question has [a connection of its own](bugs/C14-endless-line.md), since nothing can pass an endless answer.

**Not silence, up to a point.** A bad reply shows that its system is alive. But a register that garbles everything would then let
doses out for ever, so after 16 in a row they count as silence, and the system goes on [probation](probation.md). A reply whose
only fault is its length does not count among those.

**Naming the call.** A call's id holds the order's id, and our logs otherwise name no order. We first masked the hospital and
the order, as in `a:812:*:*:cabinet:1`. But the outside system's staff know the call only by its whole id, and so does `resolve`.
So this one line gives it whole. It still has no patient, drug or cabinet.

**Strict reading.** Our JSON library takes the last of two fields with one name, ignores case, and accepts bytes that are not
UTF-8. Other parsers differ, so each of those is a guess. `encoding/json/v2` refuses them, but needs an experimental build flag in
our version of Go, and can't find the call's id after a value that it refuses. Package `strictjson` is a small scanner in front of
the library. We still accept `"interacts": null`, because that is how a Go program writes an empty list.

**What we got wrong at first.** We refused a person's word that such a call was never performed. But a system may answer
`{"error": "busy"}` and do nothing, and then there was no way out. That word is now taken. If the call has left its lane, a
cabinet's order fails and is not sent again.

That went too far, since the word was also taken against a reply that said `"released": true` and was merely too long. The cell now keeps
an abridged reply that the rules understand, shows it with the doubt, and refuses any resolution that contradicts it. We could have taken
such a resolution and raised an incident, but the order's record would then be wrong for good. A reply is abridged to the fields
that its call declares ([C8](bugs/C8-void-against-a-long-reply.md)). If one of those is itself long, flawed or doubled, the rules can't read it, and a person's word is taken.

**What remains.** A line that never ends and names no call in its first 4 MiB can't be blamed on anything. It silences its
connection, and that of the first `settle` which fetches it. Later questions are asked apart.
