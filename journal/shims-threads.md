# One shim for thousands of instances

A cabinets' shim had one thread, and a call cost it 16 to 32 µs. `init` gives [each cell a shim](national-cabinets.md), but one cell, or a file that a person
has written, still put every instance on one. That was full at under 50,000 calls a second.

## Where a call's time went

A scratch program played a cell's five replicas toward a real shim and stand-in: 2,033 instances, Zipf's law, 43,000 calls a second and a beat of 3 ms.

| Of 21.6 µs, on a busy machine | |
| --- | --: |
| Five votes: TLS, decoding and counting. Nearly all of the counting was waits for memory. | 31% |
| Writing the call, of which the kernel 19 | 23% |
| Reading and checking the reply, of which the kernel 7 | 20% |
| Forwarding, heartbeats and reports | 15% |
| The collector and Go's monitor | 6% |

The floor is the kernel's part, about 5.5 µs: calls to different instances can't share a write.

## Options

| Option | Verdict |
| --- | --- |
| Several cores in one process, each with some instances | Not built. Each needs its own links, testimony and incarnation, and every replica would vote at each in every beat. |
| Threads that own connections, with queues to the core | Not built. Each call then wakes two more threads, however light the load, and the queues need bounds. |
| **A turn's reads and writes in parts, which other threads may take** | Built, in `internal/node/shimd/polled.go`. |

A turn has one part for each 80 sockets, and waits for them all. So a light load wakes nobody, and a shim that falls behind has longer turns and gets more threads, up to six.
Nothing is configured, and it makes no difference how an instance came to be in the file. The core still decides each call once, on one thread, and one connection's calls are in one part.
Parts do the system calls, TLS, parsing and the check of a reply.

## Less work in the core

- Votes were kept as runs, in an array for each replica. They are now one ballot for each number, and a quiet instance's lie in its epoch.
- The memory of 64 streams, or 16 instances, is fetched together.
- A call searched the sightings twice, sorted five clocks and made two allocations for its batch. None of that is left.

These were measured together: counting votes fell from 22% of the profile to 13%. The machine was too busy to time them apart.

**On a quiet machine the shim's CPU did not fall.** At 55,000 orders a second on three cells, each cabinets' shim took 0.53 of a core before and after, which is 29 µs a call.
There the kernel is two fifths of it, and a turn's fixed cost is shared by few calls. The scripted cell had made the votes look dearer than they are.
What the threads gain is unmeasured too: one cell's engine is full at 37,600 a second, where its shim takes 0.82 of a core.

## The stand-in

Format 13 notes a log's length after each sync, by an open, a write and a close. That was a tenth of the stand-in. The note is now mapped into memory.
To note it only once a second would have hidden a restore. At 55,000 orders a second the cabinets' stand-in went from 2.50 cores to 2.23, in one run each.

Each of its four stages woke one thread for calls and another for replies. A crowd's loop now keeps the time too, and a busy one takes a turn every 0.75 ms.
At 67,000 a second that took it from 2.09 cores to 1.83, in one run each. A call may be read up to 0.35 ms later than before.

## The rows

Each ran once or twice on 32 quiet cores, with 6,100 instances, no PGO, a retention of 10 s and a clean audit. A measure lasted 4 to 8 s. None reached its target's rate.

| Row | Result | The limit |
| --- | --- | --- |
| `national`, three cells, 80,000 offered | 68,400 and 66,900 served, at 295 and 307 µs | The engines, at about 25 µs an order each |
| One cell, 50,000 offered | 37,600 served | Its engine's thread |
| `national-cabinets` at 60,000 | The others' p99 was 160 ms, and 209 when calm. Every order finished. | Met at that rate |
| `national-shim` at 55,000 and 50,000 | No 429. The longest wait grew by 819 and 588 ms. The second was normal in 3 s, and the first never. | Missed |

By reading, a standby's takeover is five commits in a row: close, open, challenge, settle and probe. A commit took about 15 ms here, and the probe takes a cabinet's own time.
The leader's close puts each instance on probation, though only its shim died. To end that at the challenge would save the probe, but a controller may settle calls and perform none. It was left.

`national-cabinets` used to bring its cabinets back at other addresses. No void from there is believed, so 8 orders were left to a person, and each node read its file again.
They now return where they were, and the row also demands that every order finishes. Its rate is now the target's 100,000.
