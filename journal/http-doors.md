# FHIR, and one request for each order

**Problem.** At 8,000 orders a second FHIR cost about 470 µs an order more than the JSON stream, with the driver's smallest resource, and that did not fall with the rate.
The targets were 80 µs over the stream, and 50,000 orders a second at a p99 of 50 ms. **Both are missed.**

The driver gained `--real`, whose resources have 2 KB and much that we ignore, and `--http1`.

## One reading of a resource

A body was parsed by `gjson` for its status, by `encoding/json` for its type, by `gjson` again for its shape at each depth, by `encoding/json` into a value,
by both for the allow-list, and by `gjson` for the digest. It is now cut into a tree once (`pharmacy/fhir/tree.go`), and all of those read the tree. So does a cancellation.

| Thousands of instructions, by `cachegrind` | The least resource | A real one | A page of 1,000 |
| --- | --: | --: | --: |
| Before | 397 | 1,728 | 105,000 |
| One tree | 143 | 664 | |
| Codes and booleans set directly, listed parts looked up, no regular expression for ids, the digest's memory reused | 127 | 580 | |
| A page written in one pass, and not through the library's `Bundle` | | | 40,000 |

These are from before `intake` was made cheaper. It had two fifths of the time that was left.
The shape's walk had frames of 1 KB, and so doubled each handler's stack to 32 KiB. That was an eighth of the handler, and went when the making of an issue left those frames.
An order that waits keeps only its text, and not the tree or the value.

The earlier reader and this one were given 200,000 spoiled resources, and 100,000 after the last change. They agreed on every order, digest, withdrawal and refusal, to the word. A test keeps the earlier reader's verdicts on 5,000.
By reading, they differ in two corners. A cancellation now unescapes half a surrogate pair as an order does. And a name that is not ASCII, which is refused, no longer makes another count as given twice.

| Not chosen | Why |
| --- | --- |
| `json.Valid` or `gjson.Valid`, and then a cutter that trusts the text | The first is a slow second pass. The second recurses, so 64 KiB of brackets would grow a stack by megabytes. |
| Translating straight from the tree, with no value of the library's types | Those types are what refuses a malformed extension, so they would still be walked. |
| A pool of trees | It saves 6 KB of garbage. A tree that was used after its release would be another patient's order. |

## Room for those that wait

50,000 orders a second are 17,000 requests that wait. Spread over five replicas those fit, but one replica gave a token 429 at 7,500 or 9,000.
A larger budget would have gone to a flood of unfinished requests too, under which a replica must stay within 1 GiB. So only a task that the replica is working on brings room (`internal/node/gate/waiters.go`).
That room ends with the waits, and idle connections are then closed first. It stops short of the limit on open files, which the store shares.

## The figures

All are from a quiet 32-core machine, by `bench capacity --skew 1` for 4 s, with no PGO.

| 15,000 a second | The nodes' µs | Added p99, ms |
| --- | --- | --- |
| The stream, before and after | 387; 372 | 27; 26 |
| `--door fhir --real`, before | no figures within 50 s; 1,293; 1,295 | 61; 63 |
| The same, after, in turn with those | 946; 895; 931 | 49; 73; 36 |
| `--door fhir` | 765 | 74 |
| `--one-by-one` | 600 | 60 |
| `--http1` | 616 | 34 |
| `--http1`, at 25,000 | 523 | 116 |

So a real resource now costs 550 µs over the stream, and had cost 910. That gain includes `intake`'s. A `PUT` costs about 230.
At 50,000 the stream itself served only 42,600. `--one-by-one` served 23,400 with the driver far behind, and FHIR gave no figures within 50 s. At that rate the driver alone would need 8 to 12 cores.

## Where the rest goes

These are earlier, single runs of `bench capacity --skew 1 --rate 25000 --duration 5s`, with profiles on.

| | The nodes' µs | Added p99, ms |
| --- | --- | --- |
| The stream | 290 | 71 |
| `--one-by-one` | 480; 507 | 64; 259 |
| `--plain` | 580 | 333 |
| `--door fhir --real` | 700; 701 | 163; 226 |
| `--one-by-one`, each node on 4 threads | 485 | 75 |
| `--door fhir --real`, the same | 665 | 1,812 |

Of a `PUT`'s 190 µs over the stream, about 60 are HTTP/2's three goroutines for the connection, 30 the scheduler, and 26 the handler's new stack and its two hand-offs to write an answer. Our own handler has about 45, of which 10 are the timer, the context and the wake-up.
FHIR adds about 150 in its handler. The profile is flat, and its top is the first touch of memory: each request starts on a core that has just woken.
In the worse runs the driver sent its slowest 1% of orders 85 to 135 ms late, with a goroutine of `net/http`'s for each.

**The wrong guess was that lone orders lacked the stream's batching.** They already share a section of an entry, and wake no loop that waits for its beat.
To gather them into runs would save only those 10 µs, and an order could no longer leave the queue with its client. So that was not built.

**Reading a busy HTTP/2 connection once a millisecond** was to let requests share their wake-ups. It is in `read-beat.patch`, and was left out.
With PGO, FHIR at 15,000 took 880, 841 and 833 µs, against 951, 908 and 852. `--plain` at 25,000 took 523, 504 and 492, against 536, 522 and 509. But the stand-ins' time fell alike, so most of that was the host. The driver sends on a beat already.

What is left is `net/http`'s design. To come within 80 µs needs an HTTP/2 server of our own, which submits from the goroutine that reads. That was not built: it would face every stranger. A sender that needs the rate should use the stream.

**HTTP/1.1 does not survive a start from nothing at 25,000 a second.** A handshake costs a replica 400 µs, Go's client dials for each request that finds no connection, and so each delay adds handshakes.
The p99 was 5 to 7 s. So the driver opens its pool before it plays.

## Reads, lists and cancellations

These are medians of up to 15 in a row on a busy machine, with 20,000 orders stored.

| ms | JSON | FHIR |
| --- | --: | --: |
| One order | 3.3 | 3.6 |
| A patient's orders, or dispenses | 3.4 | 7.7 |
| A page of 10; of 1,000 | 4.0; 37 | 4.1; 40 |
| 10 of the busiest hospital's, sorted | | 144 |
| A cancellation of an unknown id | 2.4 | 2.1 |
| A cancellation of a stored order | 15 | |
| A page of the export, of 1.1 MB | 14 | |

A sorted search is the slowest. It lists all that match, and each scan is followed by a rest of three times its length, which is deliberate. Nothing was changed.

## The two meters of HTTP/2

`server/frames.go` and `server/http2.go` were read again after their merge, for the window's arithmetic, frames split anywhere, and a stranger that is held back with bodies unread. No fault was found.
