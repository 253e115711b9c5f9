# B118. One dead name server failed every order

**Found** by an independent test of what the code assumes of the outside. With the first of two name servers silent, or one of a name's two addresses, 10 of 10 orders failed.

**Cause.** A dial had 2 s, its lookup included. A resolver waits 5 s for each server, and Go gives a name's first address at least 2 s. So neither second chance was ever reached.

| Option | Verdict |
| --- | --- |
| A dial of 12 s | A socket's renewal has 1 s, `status` has 2, and a call with its own socket would wait 5 s each time. |
| Keep answers for a time | It does nothing for a process that has just started, and follows a repointed name late. Go does not give a record's TTL. |
| Read `resolv.conf`, and ask all servers at once | A second parser, and it would pass over the machine's own order and its `nsswitch.conf` even when all is well. |
| **Look up for every dial. After 0.3 s ask each server by itself. After 0.6 s go by the last answer. Race the addresses, 0.25 s apart** | Chosen, in `internal/sys/reach`, for every dial that has a short limit. |

Go's resolver names each server to its `Dial` hook, and goes on at once if that fails. So three resolvers that each let one server through need no parser.
Only the machine's own resolver is believed when it says that a name does not exist. A slow resolver, and an address that has lost a race, lose their head start for a while, or a set of 256 sockets would pay for it again and again.

**Measured** on real processes: with a silent first server, over `rest` and over `lines` with a restarted shim, and with a silent address, 10 of 10 orders were dispensed. `order` and `backup` reached named replicas.

**What is left.** An address that accepts connections and then says nothing is a system that hangs, and is treated so.
