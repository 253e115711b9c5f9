# How `unidose-lab bench` measures

**Auditing a soak.** `audit.Check` holds a run's evidence in memory, and a soak's is about 9 GB of JSON. No order spans
hospitals, so `audit.Parts` takes a few hospitals at a time. Auditing each part alone would have lost the checks of
real time and of reused positions across hospitals, so it keeps a small step for every order and checks those last.

**Overload.** The client resends after a 429, which would make the offered rate unknown and carry the excess into the
time after. The row drops an order at its first 429. "Normal" is an added p99 of 100 ms, the limit for capacity, in
every second that follows.

**Storms.** `storm` and `slow-storm` resend every 429, without limit. Only an order's first goes into the history.

**Restarts.** With `settle` a doubt can come and go between two looks at the status. The row turns `settle` off, so a
doubt lasts unless its reply turns up, and looks every 50 ms.

**Slow calls.** An order is excused only if it came to a slow order's bin while that order was there. Those delayed at
one remove count against us.

**The longest wait.** With no fault at all, an order behind another in a lane waits up to about 350 ms for that order's
calls, so the max over all orders could not show what a fault costs. The verdict is still on that max. Beside it is the
max over the orders that were behind no unacknowledged order in a lane, and the share that this leaves out. A stall
makes more orders overlap, so the second figure is a lower bound on the worst that a fault did.

**A call in doubt for the soak.** The cabinet starts out losing every reply and unable to settle, takes one order, and
is restarted mended.

**Restate.** The first version awaited billing's and the register's `RunAsync` one after the other, and the Go SDK
starts a step only when it is awaited. The breakdown showed it: that stage had a p50 of 4 ms and a p99 of 157 ms.
They are now awaited together.

**Our first comparison was unfair to Restate.** It ran with its defaults, 24 partitions and five nodes that each saw all 32 cores, and we
reported a p99 of 327 to 410 ms at 1,000 orders/s. With ten partitions and five cores for each node, a quiet machine gave 44 ms, and 145 at
3,000/s. Those settings are now the defaults of `bench/run`. We expected to reproduce that, and did not: on a slower host the p99 was 178 to
310 ms, and no run at 3,000/s ended within 36 s. So the host seems to matter as much as the settings, though the two were not varied one at a time.
[The figures](runs/restate.md) show both hosts, and Restate's own.

## Rows with something slow or away

`unidose-lab bench --help` lists the rows, and `internal/lab/bench/rows.go` is their one table. A fault has an aim and a way
to inflict it. The cell is calm for 5 s, and then the fault lasts for `--duration`. Each row has a process of its own,
so that rows can run side by side (`--parallel`), though they then share processors and a disk.

**Zones on one machine.** Our test kernel has no `netem`, Linux's own way to delay packets. A TCP proxy can delay bytes, but
can't lose a packet, and what a loss costs is up to TCP's timers. So each replica gets a network namespace and a TUN
device, and a router in the driver carries the packets, 1 ms each way between zones. The driver, shims and stand-ins
share a sixth namespace in the third zone. None has a way out. The router's timers are the kernel's, and each run reports the
share of packets that it delivered over 1 ms late. Distrust a run in which that is more than a few percent.

| Fault | What it means here |
| --- | --- |
| late, or lossy | All that the machine sends, to clients as well. |
| silent, mute, deaf | All is lost both ways, on the way out, or on the way in. The process runs on. |
| jitter | Each packet between two machines is late by 0 to 30 ms, drawn anew, so packets pass each other. |

**Slow syncs.** `strace` can delay a sync, but once attached to a running process it stops every other system call too, which
would spoil the comparison with calm. A seccomp filter stops only `fsync` and `fdatasync`, and asks the driver, which
looks at the file's path and answers after the delay. It is there during the calm as well, and needs no root. The
checkpoints' syncs are all of a replica's that are not in `log/`. A row that delayed no sync fails. These rows last two
minutes, because at 6033e26 no order failed in 45 to 60 s, and 850 to 1,140 did in 120 s.

**Calm, and after the fault.** Orders are sorted by when they were due. Calm ends 1 s before the fault, since later orders
are still under way when it strikes. At 23 orders/s a p99 is one or two orders, so `slow-checkpoints` counts only those
behind no other.

**A late dose** is one whose cabinet call came over 1 s after the order was due, not counting the formulary's time. A lane
alone does not hold an order that long. An order that was neither rejected nor ever got to the cabinet is late too.

**Ten minutes without billing** leave 1.5 million orders waiting, and the driver holds at most 250,000. In `billing-away`
it stops resending an order once a 202 shows that the dose is out and unbilled. The traffic goes on until billing's log has all of
those. The audit still checks every call, but sees those orders only as pending, and their added wait shows as infinite.

**Lost replies.** We expected a second of them to cost 3.8 s, as at 8cd06f5. At 6033e26 it cost 1.1 s, since the shim takes
the cabinet for silent after 1 s and settles its calls. A loss of 0.1 s is not noticed until the calls time out, and cost
3.1 s. So `few-lost-replies` is a row too.

**Idle sockets.** A call is lost when it crosses the close of its socket, which on loopback hit 1 order in 7,000. The row
keeps a usual idle timeout of 5 s, and puts the system 50 ms away, which made it 12 in 1,583 at 6033e26.

**A gateway that says 502** passes nothing on meanwhile. At 6033e26 the shim held 16,615 descriptors after 100 s of that, and
recovered only because our machine allows 20,000. So these rows give a shim the kernel's default of 4,096.

**Elections under jitter.** A status shows the term and the leader, but not whether the lead was handed over or taken. So
the row counts the moves of the lead, and the other terms, which can only be elections. One election that changed the
leader would pass as the one move that is allowed.

**A client that is not ours.** With `--plain`, Go's standard HTTP client sends each order to the next replica whose `/readyz`
said 200. That is asked every 500 ms, and has 500 ms to answer. This balancer is inside the driver, so it adds no hop. It
sends no reads, and gives up on a request after 15 s.

**Not a row:** a step of all five clocks. Linux has one wall clock for the whole machine, and Go reads it without a
system call that could be intercepted. That case is left to the simulator.
