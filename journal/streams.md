# Many orders on one stream

**Problem.** With a request for each order, a replica has a goroutine, a header, a timer and several hand-offs for each. That was nearly a third
of the replicas' CPU at 8,000 orders/s.

**Chosen.** `POST /v1/stream` carries lines of JSON both ways ([how to use it](../docs/integration/json.md#many-orders-on-one-stream)). One goroutine reads
all the lines that have arrived and gives them to the loop as one event. Another writes all the answers that are ready. Neither has a timer.
A request of its own is now a batch of one, so there is one way into the loop.

- **A line wraps the body,** and its answer names it by number. An application's parser then sees just what a `PUT` would give it, and a line that is not
  even JSON can still be answered.
- **A stream is read at most 8,192 lines ahead of its written answers,** and each of those is charged to the token at the gate. The loop only appends
  to a list, so a client that does not read can't block it.
- **A bad line's answer waits at the token's turnstile on a goroutine of its own.** If the reader or the writer waited there, good lines would too.
- **The client sends requests of their own until its stream has been accepted.** So a lone order waits for no stream, and a proxy that can't pass one does no harm.
- **The client fills one connection before it uses the next,** since orders share a write only if they share a connection.

## Measured

Each row has three alternating runs of `bench capacity --rate 8000 --profile`, in µs of CPU an order. *Door* is the part of the five replicas'
profiles that is under HTTP, the gate or the API. It leaves out the scheduler and the collector. The machine had two to five times as many busy threads as cores,
so all figures are high, and most runs were overloaded and include resends. Capacity was not measured.

| Client | Server joins frames | door | driver |
| --- | --- | --- | --- |
| our own HTTP/2, a request each | yes | 206, 251, 260 | 139, 144, 117 |
| the same | no | 223, 250, 227 | 142, 142, 145 |
| `net/http`, a request each | no | 188, 241, 202 | 264, 152, 167 |
| **`net/http`, a stream** | no | 110, 80, 71 | 158, 127, 112 |

The whole cell's CPU could not be compared there. It fell by up to half when the machine was busier, because batches grew.

## What was deleted

**The joining of an answer's frames** shows no gain through the noise. The server still uses `x/net`'s deprecated API, because the gate meters HTTP/2's
streams through its scheduler.

**Our own HTTP/2 client** has no gain once orders are on a stream. With `OneByOne`, `net/http` costs the client about 110 µs more for each order: in two pairs
of runs at 4,000/s that were not overloaded, the driver took 259 and 321 µs against 174 and 216. That matters only to a benchmark which shares the
cell's machine. In one badly overloaded run with `OneByOne`, 27,000 orders met an attempt with no answer. The median wait was above the
client's timeout of 15 s, but we did not confirm that as the cause. We kept the idea that mattered most in our own client: silence is counted in ticks, so that
a pause of the client is not blamed on a replica.

## The driver

Its profile is flat. A sixth is the write of each line, a seventh is the scheduler, and a tenth was decoding records, which it no longer does.
We built no asynchronous form of the client. The goroutine for each order, with its contexts and its wait, is about a fifth of the profile, which did not
seem worth a second copy of the rules for resending. Whether the driver can offer 55,000 orders/s beside the cells has not been tried. [A later feed](lean-driver.md) needs no such copy.
