# A changed rule must not rewrite a finished order

**Problem.** The log holds commands, and each replica works out the outcomes for itself. A replica that starts replays
the entries after its last checkpoint, up to a second's worth. At 8cd06f5, five replicas were stopped just after traffic
and started on a build whose daily limit was one lower. An order that had been acknowledged as `dispensed` then read
`rejected`, and its patient got 31 units against a limit of 16. A version number can't be the cure, because the author
of such a change may not know that it needs one.

## Options

| Option | Why not, or why |
| --- | --- |
| Put outcomes in the log, and not commands. | The leader would decide alone, and the shim's three votes would no longer check anything. |
| Sync a digest of each entry before answering. | It adds a sync to each of an order's four agreements, in every cell and for ever. |
| While builds differ, answer only when three replicas agree. | It is not enough. One old replica answers alone, rightly, while all five are old. All five then stop, and three new ones that had not applied that entry agree on another outcome. |
| **Every entry names the one build that decides it.** | Chosen. The rule is one sentence, and a cell on one build pays only for a running hash. |

A *build* is the hash of the executable. A replica of another build applies an entry only when it holds the *digest*, a
running hash of all decisions, that the deciding build reached there or later. It applies up to that point within one
`Flush`, and a `Flush` that finds another digest returns no effects. Our first sketch applied early and held answers,
votes and checkpoints in queues until the digest came. Waiting to apply needs no queue at all.

The leader names a build that three replicas run, so that the loss of any two leaves one that can decide. Before it changes
the build, and when the cell is being stopped, it appends an entry at which all replicas take a checkpoint. A build with
other rules starts from there and replays nothing.

## What it costs

- A cell that loses power needs its last build once more. The last entries have no digest, and nobody can know whether some replica
  had answered for them. So [replicas keep a copy](bugs/R6-crash-during-an-upgrade.md). After a mere crash they do know, and [another build may take over](bugs/L1-rules-that-never-return.md).
- A change of rules needed a clean stop of the whole cell, until cells got [versions](versions.md). A new build with the same rules goes in one replica at a time.
- The checkpoint's digest no longer reads every write a second time, since the running hash has covered them.

## What the simulator found in the first version

- **Two builds were needed at once.** The digest of a span's last entry travelled only between peers. After a crash just
  past a change of build, the old span needed the old build and the new span the new one. A span's first entry now
  carries that digest.
- **A suspect never learned of the last commit.** It ignores the commit index in a heartbeat, and had always got it from
  the next append. A leader that waits at the end of a span sends none. It now makes Raft probe such a follower. Our first
  fix, to believe heartbeats as far as this life had matched the leader's log, failed for a suspect that had just restarted.

## Old work keeps its meaning

The digest shows that a new build decides the log as the old one did. It says nothing of what was decided before the checkpoint
that the build starts from, and [four bugs](bugs.md#a-new-build-changed-what-old-work-meant) came of that.

**Requests.** A call keeps a hash of its request until its task ends. To compare it on every run of the rules would encode each
request several times, on the goroutine that limits the cell. So only a task that was restored is checked, since no other can meet new rules:
a move carries only finished tasks. Replicas must not differ by which of them has restarted. So the one other case in which a request can
change, a task that reads again after an incident, turns the check on at all five.

Every task still pays for one hash a call. In a profile of `BenchmarkAnOrder` that is 0.07 s of the engine's 10.4 s, or 0.7%. The benchmark's
own times could not show it, because the machine was busy:

| Six alternating runs of 300,000 orders | Quickest (µs an order) | Slowest (µs an order) | Allocations an order |
| --- | --- | --- | --- |
| Before | 16.5 | 38.0 | 23 |
| After | 16.0 | 32.2 | 23 |

**Stored values.** `DisallowUnknownFields` misses a list that is cut to fit an array, and would refuse a type that writes a field which it
never reads. So a value is encoded again, and if the bytes differ it goes through the JSON door's own checker, with missing fields allowed.
That costs one more encoding for each JSON value that is read, which was not measured. The pharmacy stores no JSON.
A request that is read only in part is neither run nor shown, but it may still expire. To refuse there too would stop all five replicas
days after the change, at an entry that only the same build may decide.

**No three agree.** Each replica could halt itself, but it would forget at a restart, and might then hear too few peers to prove it again. So
the leader puts what the digests prove into each tick, and the engine halts. The halt needs no command to end it. Each checkpoint's
digest covers all the earlier ones, so replicas that have differed agree again only after one has copied another's state.

## Settings

Settings had gone into the log from the file of whichever replica led. Now only the first in the log counts, and a change
is an *act*: a command that the cell records with who gave it and why. Confirming the time, lifting a fence and revoking
keys use the same mechanism.
