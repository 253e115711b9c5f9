# Spares

## The problem

A lost zone took 17 steps on six hosts, and the authority's key, to heal. Until then one more fault stopped the cell.
A person could already start an old name on a blank machine, and [lives](trust.md) made that safe. What was missing was to do it with no person, and with no key moving.

## Options

| Way | Verdict |
| --- | --- |
| Change Raft's membership | Every quorum of ours is three of five fixed ids: lives, digests, clocks, charters and the shims' tallies. Each would need a joint form. Not built. |
| Give every spare all five keys | No protocol would change. But a spare could then vote as any name with no entry, and one stolen spare would be a majority at a shim. Not built. |
| **Keep five names, and commit which machine holds each** | Built. A machine keeps its own key. The cores still know only ids, and the shells map a certificate to one. |

None was measured against another. In a cell with no spares no byte on the wire changes, no socket is opened and no file is written.

## Decisions

- **The holders are beside the engine, and not in it.** They are in a tick's header and in a checkpoint, as the proposals' numbers are. A backup therefore can't bring back dead machines, and the oracle compares what it did.
- **They are also in a file, and each machine repeats them four times a second.** A shim, a spare and a machine that returns don't read the log. A machine tells only what it has synced, so what a spare has acted on outlasts a power cut.
- **Who is believed.** A machine takes one replica's word, as Raft does, and never a lone spare's. A shim needs three machines, since it must outvote two. A shim keeps nothing, and goes back if three say so: one that only went forward would ignore a cell that was put back on old disks.
- **Silence counts only while the cell runs,** at three replicas, and any that hears the name has a veto. By the wall clock, the end of every long partition would replace the two that reconnect last.
- **One name at a time.** A handover trades a disk that may return for a blank one. With two at once, one more loss leaves two trusted replicas even if both old machines come back. The second waits at most `replace_after`, so a stuck successor blocks nothing.
- **A returned machine may take back only its own name until it has erased.** Otherwise a successor that died early would leave it useless for good.
- **A change of post starts the process again,** under the same id. Nothing of a lost name stays in memory, and no shutdown path had to become reusable.
- **A restore stamps the holders with its time,** and gives each name back to its own machine. A count could not do it, since one backup may be restored twice. A disk from before a restore is never erased or offered.
- **A spare belongs to one cell.** A host may run one for each. A shared pool would need the cells to agree on who gets it.

## Wrong guesses

- **"A shim counts by name, so two machines are one vote."** That is true, and not enough. One machine can vote under one name, lose it, take another and vote for the same call again. So a shim withdraws a name's votes when its holder changes, and each message says which name its sender runs under.
  `spec/spares.pml` breaks without either rule.
- **"Holders only move forward."** If all five disks are emptied, an idle spare would keep a later version for good, and never be chosen. It now gives way when all five holders say otherwise.
- **A struct embedded by pointer in `/v1/status`.** The door's JSON encoder judges `omitempty` there by the wrong memory, so a spare that was still erasing said that it kept no disk. A test on real processes saw it once, on a starved machine. It is embedded by value.
- The marker was named for the replica. On one machine a successor would have shared it with the machine that it replaced.
- The preferred leader goes by the file, and not by the holders. Two replicas that started under different holders would each have preferred the other.

## What is left

A cell that loses two more machines while a spare is catching up stops, even if the old holder has returned with a whole disk. That disk is kept. To let it count until its successor does would need two links for one name.
