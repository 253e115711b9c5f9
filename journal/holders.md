# Holders only go forward

## The problem

The [handover](spares.md) was sound, and what followed it was not. A machine believed the holders that it knew, or three machines, and went back if five said so. It erased its disk on that belief.
That one rule rejected true news ([B177](bugs/B177-two-spares-are-not-believed.md)), accepted false news ([B175](bugs/B175-old-machines-depose-the-holders.md), [B212](bugs/B212-returning-machine-erases-current-disks.md)), and erased the only newer disks ([B176](bugs/B176-fenced-cell-erases-newer-disks.md)).
The model left out hearing, lost disks and restores, and the simulator never gave spares to a run with a restore or an upgrade.

## The rules

1. **A machine takes any later holders that it hears of, and never earlier ones.**
2. **The lifting of a fence stamps the holders,** as a restore does. The stamp moves no name. It is made as the entry is applied, so no crash can come between the two. The rule is that the holders' incarnation differs from the engine's, which also stamps a cell that format 13 unfenced.
3. **Holders say at which entry they took effect.** A leader that hears of some which it has not applied puts them into the log. If they are still news there, that entry is testimony, and fences the cell. Format 13's holders name no entry, so they are adopted and fence nothing.
4. **A fenced cell hands over no name.**
5. **A disk is erased on its successor's own word that it has that disk's last committed entry.** A damaged disk, or a copy in the way of another name, is set aside. A diverged one is left.
6. **Five replicas that have lost three disks hear all but one of the cell's other machines before they go on.** If the two whole replicas have run on since the cell last served, and only first machines are silent, none is awaited.

## Options

| Question | Way | Verdict |
| --- | --- | --- |
| Whose word? | Raft's own membership | Lives, digests, clocks and shims all count five fixed ids. Shims read no log, so the rumour would stay. |
| | A former holder signs each version | It keeps a spare's key weak, but needs a chain of keys through their renewals. A thief with a spare's key could already wait for a name. Not built. |
| | **Any one machine's** | Built. It deletes code. |
| What proves that a disk may go? | The holders descend from the disk's | Not enough: a cell on old disks with no witness hands the name over from the very same holders. |
| | The successor has the disk's last entry | A deposed leader's last entries were never committed, so its machine would never become a spare. It is asked only if a stamp lies between. |
| | The log's head notes what was applied | It costs each write of the log, and format 13's disks lack it. |
| | **The last entry that one of the disk's own ticks shows to be committed** | Built. It is at most a few ticks before the disk's end, and is read with no engine. |
| Do shims go back? | Never | A shim is the witness that fences a cell on old disks, and can't if it ignores their machines. It would also ignore newer disks that are put back after a restore. |
| | **On three machines' word, if none in touch knows better** | Built. A shim that remembers later holders remembers a later entry too, and so forwards nothing for such a cell. |

## Wrong guesses

- **"Going only forward ends B175."** It does if the true holders are heard in time. Behind a partition, five stale or blank machines still formed a cell from one old disk, with only two of the true cell's disks lost. Hence rule 6. `AWAITS_NO_SPARE` in `spec/holders.pml` shows it.
- **"Then wait for every machine."** A replaced machine may be gone for good, and can't be removed from the file. A cell that then loses three disks would never start. So only spares were waited for, which was wrong too: after its first repair, a cell's spares are first machines ([N3071](bugs/N3071-stale-five-overlook-a-first-machine.md)).
- **"A leader can see for itself that its log lacks some holders."** A follower may apply a stamp first, and tell the leader. They are compared as the entry is applied.
- A disk with no checkpoint was first asked for its last entry. In the first second of a cell that kept some disks for good, and the simulator found it in a few dozen seeds.

## Costs

- A spare's key is as strong as a replica's.
- A cell that loses three disks while two of its other machines are silent waits until they, or blank replacements, are started. A spare may be removed from the file instead. `status` says so.
- After a recovery on old disks, the names stay with the lost time's holders if any running machine remembers them. Those machines must be started, on empty disks if need be.
- A cell with no spares now has a connection from each machine and each shim to each machine, with one small message a second. An entry costs two more comparisons.

## What is left

Rule 6 sees only disks that are known to be lost, so it misses old copies after a reboot. Its exception misses two stale replicas that were cut off through several handovers and never restarted, if both true holders outside the five are first machines.
Stale machines can then still form a cell while they hear none of the true holders. The shims fence it, unless all of their disks are lost too. The exception can't go: to those five, it looks just like a true loss of three disks after a zone was lost for good.

A cell that loses two machines while a spare catches up still stops ([K9](test-of-healing.md#the-cell-that-stops-while-a-spare-catches-up)). No cure was built. To catch up first would not be enough by itself, since the spare must also count from the entry that gives it the name, with no commit of its own.
It could then vote in a term in which the old holder has voted too. So a candidate would have to ignore that name while the handover is in its log, and stand down when it hears of one. The spare would have to prove that it has promised nothing yet, and claim its life from two peers.
Each of those changes `rejoin.pml` or `lives.pml`, and a mistake would lose data, where today's stop loses none.
