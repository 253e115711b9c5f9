# Batches at the door, and one mechanism in the client

## The problem

A cell is to carry 60,000 orders a second, and its whole path has 55 µs for each. About 10 of those are the door's. At 15,000 a second, the stream door and its HTTP/2 took about 33.
A line became a submission, a request, a command and a closure, its token was hashed, and its record was decoded into new objects. The client spread its lines over five replicas,
so each got a fifth of a batch, and four of them had to pass it on. And nearly every limit was set for 3,000 a second.

**The floor,** by estimate. An order is 170 bytes in and 650 out. One pass over each is about 1 µs, and TLS and the kernel's copies 1.5. A beat costs the door some eight system calls and
ten wake-ups, which is 3 µs for each of 60 orders. The traffic's 1.5% of reads add 1.5. That is 7 µs.

## What travels

A request to the core now holds a *run*: one sender's admissions, packed as they will be in the log. It gets one answer for each, by index. A stream makes a run of all the lines that
have arrived. A `PUT`, an HL7 order or a FHIR resource is a run of one, and no admission is a command any more.

| Option | Verdict |
| --- | --- |
| The core treats a run as one item, with one receipt count | Not built. The quota, the window and a full cell each refuse single orders, and each would have had to split runs. |
| **The core has a slot of 48 bytes for each order, in one allocation** | Chosen. The window, the quota and the proposer work as they did, and copy an order's bytes once. |
| Drop a run's bytes once it is in the log | Not built. A 202 needs the order's id. A run is at most 6 KiB instead, and its token is charged for all of it until its last answer. |
| Render JSON straight from the record's protobuf | Not built. It would be a second copy of what a record shows. A decoder that reuses its memory takes 0.6 µs. |

- **The token is checked once for each read of the socket,** after the read. The engine still checks its name for each order.
- **A line that the door refuses ends the run,** so that a line's number is the run's first plus its index.
- **Those who wait for one task are a linked list.** They were a slice, so many resends of one id took quadratic time to give up, on the loop.
- `go test ./internal/front/api -bench ALine` is the door's own work with no socket. It took 4.9 µs a line on a busy machine, of which the pharmacy's parser and `Show` were half.

## The client

`Submit` waited in a `select` with a timer, and a feed had its own way to launch, watch and hand over a first attempt. Any trouble gave a feed's task a goroutine.
With all 22,000 orders at one leader, its loss would have made 22,000 of them at the worst moment.

| Option | Verdict |
| --- | --- |
| `Submit` is a feed of one | One way to launch, but hedges and failover would still need goroutines. |
| **A round is a state machine, which both own** | Chosen. A round is all that happens with no pause: offers, hedges and an appeal. A cell lists its flights and watches them all. |
| Pauses and the budget's queue as state machines too | Not built. They are for overload and outages, where a goroutine for each order is affordable. |

- **Lines stay with a leader that is well.** A busy leader's probes wait behind its own load, so it is slow only at 30 ms above twice the usual, and not at 5. That figure is a guess.
- **Streams to the followers are kept open while the client is busy.** Otherwise they closed as idle, and a failover would have sent every order in a request of its own.
  To send lines before a stream is accepted would do too, but a proxy that holds bodies back would then cost 15 s.
- **A wrong guess:** that the budget for hedges could go by the flights under way. Each hedge that was answered lowered the limit, and the test left 2,500 of 6,000 waiting. It goes by their recent peak.
- **An answer's body is not scanned.** It is the line's last member. With one stream there is one reader, which took 6 µs an order, and fell behind at 130,000 a second.

`go test ./internal/lab/load -bench Player/stream/130000` gave these, in µs of the driver's CPU an order. Each pair ran in turn on a shared machine.

| Step | Before | After | Added p99 before and after, ms |
| --- | --: | --: | --- |
| Rounds, one stream and joined writes | 16.9 | 15.3 | 11, 335 |
| And no scan of a body, by the client or for the history, and reads at the leader | 19.6 | 15.5 | 5.0, 3.4 |

The machine was quieter for the second pair, which raises both figures.

## One request for each order

HTTP/2 makes two writes for a request and up to two for its answer. Package `coalesce` joins a connection's small writes for a millisecond, once it makes over 4,000 a second. A large write never
waits, so a busy stream's lines don't, and they take the reads and window updates along. At 10,000 a second, one by one, that and the rounds took the driver from 281 µs to 135, in single runs.
The server's HTTP and handler then take about 100 µs, where the skeleton's took 105.

A handler's stack grew at its deepest point, which took 12 µs. To grow it at the start takes 4.5. **Two wrong guesses came first:** that 8 KiB was enough, and that a shallower parser would avoid the growth.

`bench --door` sends orders as FHIR or HL7. Those doors answer with no record, so each verdict is checked against the export, and replaced by its record for the audit.
FHIR's handler took 270 µs an order at 6,000 a second. A table of each type's members, and no `json.Decoder` or regular expression in the check of shapes, gave 215 in one run.
A later run with still fewer passes gave 253, so the gain is within that machine's noise. HL7 took 260 µs in enhanced mode, where an order passes through the log twice: once for its CA, and once to wait.

## The limits

| Limit | Was | Is | Why |
| --- | --: | --: | --- |
| Orders that wait for their entry, at one replica | 4,096 | 65,536 | A failover brings 22,000 resends and 10,000 new orders. One hospital gets half. |
| A stream's unanswered lines | 8,192 | 65,536 | One stream now carries a whole cell's load. |
| A token's waiting lines | 45,000 | about 150,000 | A line is charged 1.2 KiB, and not 4.1. |
| `max_in_flight`, by default | 32,768 | 131,072 | A quarter of it bounds a system's calls, and 60,000 a second keep 6,600 out. A tenant gets half of it. |
| The client's hedges at once | 2,000 | one for each flight | They all wait at the leader. |
| The driver's events under way | 250,000 | 1,000,000 | That is 7 s at 130,000 a second. |

None of them is allocated ahead. The window into the log stays at 4,096, and the controller is unchanged.
Idle connections locked their token out: see [N470](bugs/N470-idle-connections-lock-a-token-out.md).

**A queue that follows the load was built, and taken out.** It had room for 4,096 and twice the orders in flight, so that a small cell would refuse as early as before. At ten times a simulated cell's
capacity, the slowest served order took 2.19 s with the old limit, 2.35 with the new, and 2.34 with that. At twice its capacity all three took 1.55. The controller decides, and not the limit.
And a load that starts at its full rate would have met the small limit.

## Overload

**To stay with the leader was wrong in an overload.** A replica spends only so much time on refusals, which was 60,000 lines a second, and then reads more slowly. In `overload-10 --rate 20000`
the rest waited in the client's streams, which now held far more. The cell served 99% of that rate, but was normal only 13 s after the overload had ended. So for a second after a 429 the client now spreads
everything, and a refused line is priced at 5 µs and not 10. It takes 3.6 with no socket.

## Capacity through the other doors

These are single runs of 6 s on a 32-core virtual machine, before the engine's calls were rebuilt. Each cell has the added p99 in ms, and the cores that the host stole. Capacity needs a p99 of 100 ms.

| Build | Orders/s | Plain `PUT` | FHIR | HL7 |
| --- | --: | --- | --- | --- |
| 15bb5326 | 12,000 | 3,116 (2.2) | 97 (2.4) | 145 (0.2) |
| | 15,000 | 331 (0.9) | 409 (2.7) | 158 (0) |
| | 18,000 | 429 (0) | 2,169 (0.2) | 498 (0) |
| Batches, with the old store, shim and memory limit | 19,500 | over 30 s to finish | the same | 5,441 (11.5) |
| | 24,000 | 2,274 (0), serving 22,100 | over 30 s to finish | 1,215 (0), serving 21,300 |
| With the new ones | 20,000 | | 23,156 (1.9), serving 6,200 | 295 (1.2) |

The last build served 19,500 of 24,000 a second one by one with the Go client, while 7 cores were stolen.

In FHIR's collapse the driver took 802 µs an order, against its usual 270, and only 41 orders were refused. We suspect that `net/http` dialled once for each request that found its connection full.
The driver's balancer now has at most 16 connections to a replica. That cause was not confirmed.

## What is left

- **The door's 10 µs is not shown.** At 15,000 a second on a shared machine, the doors, their HTTP/2 and the core's work for clients took 42 µs an order before and 27 to 34 after, in single runs.
  That is a wider part of the profile than the 33 above. Much of it is for each beat and each read, so it should fall as the rate rises. No cell has carried 60,000 a second, so the limits are sized by arithmetic.
- **Capacity has only single runs.** With the engine's calls rebuilt and nothing stolen, FHIR carried 18,000 a second with a p99 of 59 ms, and HL7 with 79. The Go client, one by one,
  served all of 24,000 a second, but its p99 of 146 ms misses the limit.
- **To spread lines did not cure the overload.** `overload-10 --rate 20000` then served 124% of that rate, and was normal only after 11 s, against a target of 2. Some 200,000 orders were served
  late and not refused, so they waited somewhere. The client's streams are the first suspect, since five of them now hold 327,000 lines, and the replicas' queues the second. Neither was
  observed, so the cause that is given above is a guess too. 15bb5326 was not run beside it.
