# N73. After a power cut, one hung disk kept the other four from being trusted

**Showed** in the simulator, on review of [D2](D2-replaced-machine-comes-back.md), which had listed it as a cost. All five were running and in touch, yet the cell
needed a vouch. A replica is promised its trust once all four peers are there.

**Cause.** With nobody trusted, a new life stood only once all four peers had synced it.

**Fix.** The fourth need only have heard of it, on two conditions (`takeRepeat` in `internal/core/replica/life.go`).
- It has no marker. If it crashes and forgets the life, it is then a suspect like one whose disk was rolled back, and counts for nothing until it has rejoined.
- It speaks after the other three have repeated the life. Any three peers that it could then rejoin from include one of those, or the new life itself, so it is told again.
  Without this it might have forgotten and rejoined before they knew.

`spec/lives.pml` holds with such a replica (`UNSYNCED`), and fails without the second condition (`EARLY_WORD`).

**Test.** `TestACellStartsByItselfAfterAPowerCutThoughOneDiskHangs`. `TestAClaimStandsOnAnUnsyncedWordOnlyIfThatCannotBeForgotten` fails without any one of the conditions.

**Cost.** A heartbeat has one more field. If that fourth replica forgets and is then vouched for, it is like one that was away: see [N41](N41-vouched-copy-shares-a-life.md).

## The longest log

**Left open at first:** if the hung disk's log alone is the longest, the other four still wait for a vouch. Its last entry may be committed, with the two other copies rolled back, so they
may elect nobody who lacks it. Only a leader hands entries on, and that replica can't lead, since it can sync neither its life nor its vote. A fix needs a second way to copy a log,
outside Raft, which risks more than the wait does and was not tried. `hung_disk_has_the_longest_log_test.go` shows it. A disk that hangs before its replica has opened it also calls for a vouch.

**Reviewed.** A second model found the case above, in 8 of 8 seeds, and saw a vouch for the four bring the cell back. Reading found no way to lose an order or to count two lives:
the fourth's word is bound to the claimant's incarnation and stamp, its first marker follows a sync that has the life, and if it forgets, each peer that it rejoins from sends its list.
`spec/rejoin.pml` has no lives, and needs no change, since the poll still has all four answers. `spec/lives.pml` lets only one replica forget. A variant in which two may, and each syncs when it likes,
broke nothing in 23 million states, but that search was not complete.

**Tests replaced.** `TestACellStartsByItselfAfterAPowerCutThoughOneDiskHangs` drew its hung disk blindly, so a change of timing could have made it play the case of the longest log, which has a test of its own.
It now takes another disk then, and demands what it did. It passed on 120 seeds both before and after.
Another model checked it. The old test had never failed, and was wrong only in that it could have drawn the open case. The new one took another disk on none of 60 seeds, and fails on all eight of its own without the fix.

**Why each way is worse than the wait.** A third model looked for a small fix by reading, and wrote none. After a power cut nobody has a marker, so the four can't tell a last entry that only the hung
replica ever had from one that was acknowledged, and whose two other copies were rolled back. They must either get that entry or be told that no disk is old.

| Way | Why it is worse |
| --- | --- |
| The four leave the hung replica out of their floor. | That is a guess. It loses an acknowledged order when two disks were rolled back, which must be survived. |
| The hung replica leads without a sync. | Its term and its vote are then not on its disk. After a crash it could lead the same term again with other entries, and Raft would splice the two logs, as in [D11](D11-vouch-reuses-a-term.md). A random term avoids that, but its life must be synced too, and its entries would be sent while it can't say that they are on a disk. Three rules of safety would each get an exception. |
| A peer copies the missing entries from it. | That writes a log behind Raft's back. The peer may have to drop entries of its own, which it has already reported to the others' polls, and may be so far behind that it needs a snapshot, which the hung disk can't freeze. `spec/rejoin.pml` covers none of it, and a mistake loses orders at every power cut, and not only beside a hung disk. |
| The shims say whether the entry was committed. | A shim's disk may always be old, so its silence proves nothing. |

None of these helps a disk that hangs before it has been read. The wait guesses nothing, and one `vouch` ends it. So does starting that replica on an empty disk, which makes it one of the two that may be lost.

A fourth model agrees that the four must get that entry or a person's word. That proves no fix impossible, since a copy outside Raft remains, but none that is small. In 8 of 8 seeds the five waited for 15 s,
and then served with the earlier order once the hung replica was started on an empty disk.

## The relay

**Fix.** The third way, less what made it dangerous (`replica/relay.go`). A replica with no leader, whose sync has taken longer than an election, sends each suspect the entries that follow that one's last.
The suspect takes them only if it is below its floor, and its log still ends there. So no entry is ever dropped, none is acknowledged, and the suspect ends with a log that one of the five has already. It can then be elected by the usual rules.
A suspect whose log ends in other entries, or needs a snapshot, gets none. One that can take them is enough.

**Wrong first design.** The hung replica was to send an ordinary append in the suspect's own term, which needs no change in the receiver. But one that arrives late, after a vouch has let another leader write there, would replace committed entries.
Its acknowledgment could also reach a sender that had since lost its disk and won that term. So the receiver checks that its log only grows, and forges the append in its own name.

**What remains is no bug.** A replica whose disk hangs before it is open never joins, so only three peers are there. The fault model asks for a vouch then, as for a machine that is gone.

**Cost.** One more field between peers, which an earlier build ignores. No version.

**Tests.** `TestACellStartsByItselfAfterAPowerCutThoughTheDiskWithTheLongestLogHangs` was the expected failure. `TestACellStartsByItselfAfterAPowerCutThoughOneDiskHangs` draws its disk blindly again.
`spec/rejoin.pml` lets any suspect with a floor be relayed any entries that follow its last, at any time.
