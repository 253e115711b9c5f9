# N73. After a power cut, one hung disk kept the other four from being trusted

**Showed** in the simulator, on review of [D2](D2-replaced-machine-comes-back.md), which had listed it as a cost. All five were running and in touch, yet the cell
needed a vouch. A replica is promised its trust once all four peers are there.

**Cause.** With nobody trusted, a new life stood only once all four peers had synced it.

**Fix.** The fourth need only have heard of it, on two conditions (`takeRepeat` in `internal/core/replica/life.go`).
- It has no marker. If it crashes and forgets the life, it is then a suspect like one whose disk was rolled back, and counts for nothing until it has rejoined.
- It speaks after the other three have repeated the life. Any three peers that it could then rejoin from include one of those, or the new life itself, so it is told again.
  Without this it might have forgotten and rejoined before they knew.

`spec/lives.pml` holds with such a replica (`UNSYNCED`), and fails without the second condition (`EARLY_WORD`). A disk that hangs before its replica has opened it still leaves only four replicas,
and calls for a vouch as a dead machine does.

**Test.** `TestACellStartsByItselfAfterAPowerCutThoughOneDiskHangs`. `TestAClaimStandsOnAnUnsyncedWordOnlyIfThatCannotBeForgotten` fails without any one of the conditions.

**Cost.** A heartbeat has one more field. If that fourth replica forgets and is then vouched for, it is like one that was away: see [N41](N41-vouched-copy-shares-a-life.md).
