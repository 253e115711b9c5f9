# Spares

[Holders](holders.md) has since replaced what this says of who is believed, and of erasing.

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
- **Silence counts only while the cell runs,** at three replicas, and any that has heard the name in that time has a veto ([N2821](bugs/N2821-heard-machine-is-replaced.md)). By the wall clock, the end of every long partition would replace the two that reconnect last.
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

## A handover needs three of the other four

The old holder could acknowledge its own handover, and the entry was then on two disks that count ([N2820](bugs/N2820-ousted-machine-commits-its-ouster.md)).

| Way | Verdict |
| --- | --- |
| The leader ignores that name once it has proposed | The next leader inherits the entry and not the rule. Every leader would have to search its log. |
| Two entries, of which the first is a barrier | The second has the same race as the one had. |
| The holder stores the entry, and does not acknowledge it | It may then be elected, and count its own copy. The rule must also outlast a restart. |
| **The holder does not store it** | Built. It needs no state on disk, and a log that lacks a committed entry wins no election. |

It costs no service. With only the old holder and two others left, the entry now waits. Before, it committed and the cell then stopped.
Our first form had a flag of its own in the heartbeat, which only suspects read. A leader's reach and its choice of a successor ask the same question, so the holder now says that it is not trusted.

## A name that is taken from a live holder

Seed 43864257688971266, at 9cf272f3, applies a handover 8 ms after an election, while the holder is up. That entry was eight seconds old: a new leader's first entry has no handover, and its next tick had not come.
It dates from the first term, in which that machine was down for longer than `replace_after`. Disks that took a second a write, and then a crash of all five, kept it from committing.
So the holder had been silent for long enough. Raft can't take back an entry that may be committed, and a holder that returns after the proposal loses its name.

## What is left

A cell that loses two more machines while a spare is catching up stops, even if the old holder has returned with a whole disk. That disk is kept. To let it count until its successor does would need two links for one name.
Only two whole replicas are left then, so no rule of counting could serve. Nothing is lost, by [the argument above](#a-handover-needs-three-of-the-other-four) and in one scenario. But no model has three blank disks, and the storms and the guarantees still count such a spare as one of two lost disks.
