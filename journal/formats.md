# The formats of an entry, a vote and a reply

## The problem

Outside the engine, the nodes spent 239 µs of CPU on an order, where a skeleton with the same TLS and syncs spent 20. Tuning had failed twice. What was left was an
object for each order at each step. A reply was decoded by the replica that took it in, vetted, encoded again, decoded by the leader, encoded again, and then decoded twice by
every follower. It carried its call's id, of about 45 bytes, which five engines parsed. A vote was three allocations at the shim, five times over.

The door, the shim, the Raft loop and the engine's calls are all to be rebuilt, side by side. So the formats came first, and must suit 130,000 orders/s, thousands of
instances of a system behind one shim, and an engine on a goroutine of its own. Most of the gain is for those later steps to take.

## What was chosen

Package `internal/core/wire/batch` documents each field. `wire.Batch` builds sections, and `Engine.ApplySections` applies them.

- **Protobuf for what there is one of in a message, packed items for what there are many of.** An entry, a proposal, a section and a stream are protobuf. Their items are bytes.
- **A batch is only its items,** with no count or header, so batches are joined by appending. A *head* item gives what a run shares: a sender and door, or an instance and epoch.
- **A section's source is stamped** by the replica that takes it in, and the engine checks it. All that `vet` did is now in `internal/core/engine/source.go`. A follower still checks an entry's checksum and envelope before it acknowledges it.
- **A malformed item is skipped,** and a spoiled head takes its run with it. Otherwise its orders would be admitted in the name of the sender before.
- **A reply names its call by instance, nonce and number,** with 4 bytes of the id's hash. The engine finds it in the index that it already had, now keyed by the binding. Bindings are saved, so the index is rebuilt after a checkpoint or a snapshot, and outlives a closed epoch.
- **Votes are packed when their call is bound,** into the epoch's own bytes. A replica sends a slice of those, and the shim compares slices. It reads only the winner.
- **A message lists only the streams that it has news of.** The lead of the cell's time moved to the header, with the shim's incarnation, so that an idle stream need not be sent for its sake.

## A reply whose call is gone

A late reply may prove that a person or a system was wrong, and only the id says of which order. The shim can't know, when it reports, whether the attempt will be out when the report is committed.

| Option | Verdict |
| --- | --- |
| The shim uses the short form only for prompt replies in an open epoch | Not enough. The report can be held up while a person resolves the call. It is kept as a rule of thrift. |
| The engine keeps the names of ended attempts | More stored state, with an expiry that no bound on a report's delay supports. A restored cell has none of them. |
| Always send the whole id too | Safe, and saves nothing in the log. |
| **The cell sends an unplaced name back, and the shim reports the reply whole** | Chosen. It stores nothing. The name travels in the message that acknowledges the report, so the shim can't forget the reply first. |

Its cost is a second trip through the log for such a reply. If the shim dies within that trip, the proof is lost, as it is if the shim dies just before the first. Reports that are
sent again, and the journal, are always whole, so the journal's format did not change. In 1,000 seeds the simulator sent back 1,100 lists of names. A planted shim that forgets them was caught at seed 843, by a wrong guess that raised no incident.

**The first design had no hash in the name, and was wrong.** Five machines that are restored with their memory go on in the same epoch, and give the same numbers to other calls. A report that was on its
way would then have answered another patient's call. This was found by reasoning and not by a seed. For the same reason the name has the epoch's nonce and not its number.

## What each step gains

`BenchmarkThePath` in `internal/core/replica` runs five replica cores, with their engines, and the shims' cores, and encodes every message. An order makes three calls. No two orders in a row have one sender, which is the worst case
for runs. It has no sockets, TLS, disks or doors. The machine had a load of 300 on 32 cores, so instructions were counted with cachegrind, with the collector off, as the difference between 1,800 orders and 300.

| For each order, at 30,000/s | Before | Sections and short replies | And packed votes |
| --- | --: | --: | --: |
| Bytes in one replica's log | 471 | 314 | 314 |
| Bytes between replicas | 2,003 | 1,374 | 1,374 |
| Bytes from shims | 337 | 224 | 224 |
| Bytes to shims | 2,160 | 2,160 | 2,128 |
| Allocations | 301 | 280 | 217 |
| Thousands of instructions | 566 | 520 | 499 |

| At 1,000/s, where a batch is one item | Before | Sections and short replies | And packed votes |
| --- | --: | --: | --: |
| Bytes in one replica's log | 516 | 487 | 487 |
| Bytes between replicas | 3,261 | 3,147 | 3,147 |
| Bytes from shims | 432 | 371 | 375 |
| Bytes to shims | 3,388 | 3,388 | 3,579 |
| Allocations | 1,023 | 1,073 | 959 |
| Thousands of instructions | 1,012 | 1,011 | 1,000 |

The last column also has the mended allocations of the next section. Sections and short replies were built together, and not measured apart.

CPU time could not tell the three apart on that machine. Three runs of each at 30,000/s took 174 to 261 µs, 198 to 235 and 184 to 213. At 1,000/s they took 281 to 310, 244 to 334 and 250 to 301. It should be timed again on a quiet one.
To write one item with its head and read it back took 84 ns for a reply, 86 for a vote and 191 for an admission, with no allocation.

## What failed, or was left out

- **Dropping the decoder that reuses its memory.** With items unread it seemed needless. But a calm cell's proposal has one item, so a section for each, decoded twice by each follower, raised allocations by 5%. It is back, for proposals and sections.
- **Letting `append` grow the votes.** They are dropped from the front, and it adds only a quarter, so it copied them again and again. Bytes allocated rose by 18%. The buffer now triples.
- **A section for each sender.** With one HTTP request for each order, that is a section for each order. Runs are inside a section instead.
- **Eight bytes for a limit in every vote,** so that the deadline could be set after the binding. It was not needed: a vote that gets a deadline always has a stale time already, of the same size.
- **Votes as a running digest.** Votes are still the largest flow, since five replicas each send the whole id and request. The skeleton saved 40% of the bytes so, but it needs SHA-256 and suits many instances badly.

## What it costs, and what is left

- What a shim has no right to say now enters the log before it is refused, and all five replicas count the refusal. So a report of over 4 MiB is refused unread. An honest one is a tenth of that.
- A proposal now ends by its bytes, at 48 KiB, and not at 512 commands. It still never splits a report.
- Each system is instance 0. Any other number finds no call and casts no vote. `OpenEpoch` and the other commands about an epoch have no instance yet.
- A shim's heartbeat still repeats each epoch that it holds, and a standby is told of each epoch in every heartbeat. The format lets either be left out. With thousands of instances they must take turns.
- The engine still builds a call's id twice, for its vote and for the check of its reply. A flat task can keep the 4 bytes.
