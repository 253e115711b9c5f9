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

## The stand-in

Format 13 notes a log's length after each sync, by an open, a write and a close. That was a tenth of the stand-in. The note is now mapped into memory.
To note it only once a second would have hidden a restore. At 55,000 orders a second the cabinets' stand-in went from 2.50 cores to 2.23, in one run each.
