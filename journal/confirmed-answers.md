# An answer needs three replicas, as a call does

**Problem.** One replica answered alone, and states were compared once a second. So a replica with bad memory, or rules that read a clock, could acknowledge what no peer had decided
([N1151](bugs/N1151-answers-before-a-divergence.md)). For the same reason a takeover needed the notes of all five ([L1](bugs/L1-rules-that-never-return.md)).

**Rule.** An answer is held until two trusted peers have the same digest as its replica, after its last applied entry or a later one.

- `replica/answers.go` is the only way out. Only a 503, and a 429 for a task that was in no proposal, pass at once.
- A scan freezes its view, and puts its answer through the same gate. It waits after its turn, so no turn is spent on the network.
- The digest is the engine's running hash, mixed with the log's hash and the last checkpoint's. It now covers a resend's record, and an outcome whose end is put off.
- Every message between peers carries the digests of each new entry, and the latest that three are known to share. Only a replica whose clients wait is sent messages for their sake.
  One that hears fewer than two ready peers asks the leader for the shared digest instead.
- A snapshot drops what is held. The digests that follow it say nothing of the state before.

## Options

| Way | Result |
| --- | --- |
| All tell all, the last digest of each job (the first patch) | It missed three limits of the simulator, silenced a follower that reaches only its leader, and let scans by. |
| Only by the leader, on acknowledgments and appends | No new message, but two crossings and up to two beats for a follower. An idle cell waits for heartbeats. Kept as the fallback, and not built alone. |
| **Straight to whoever waits, a digest for each entry** | One crossing. A replica no longer has to reach the end of a peer's longer job. |
| A follower asks only its two nearest peers | It would send 12 messages an entry where five doors now cost 20. But a follower can't tell which peer is in reserve, and 10 ms late. Not built. |
| Each peer repeats the read, and the answers are compared | The only way to catch memory that goes bad after it was hashed. It makes every read and 202 cost five times as much. Not built: the next checkpoint catches it, within a second. |

## Cost

| In the simulator | Before | After |
| --- | --: | --: |
| Added wait in three zones, 1 ms a crossing, at the leader | 8.06 ms | 8.07 ms |
| The same, at a follower | 8.07 ms | 9.07 ms |
| Added wait where every link takes 3 ms, at the leader | 42.1 ms | 45.1 ms |
| Messages between replicas a second, at 3,000 orders through the leader | 7,727 | 9,986 |
| The same, through all five | 11,917 | 26,568 |

In three zones the leader pays nothing, since far followers learn of a commit a crossing before it does.

On real processes, the five replicas took 15.3, 15.6 and 17.8 CPU seconds for 30,000 orders at 3,000 a second, and then 17.0, 16.0 and 17.7, in turn. That is about 4% more, and within the noise.
The machine's load was 250 on 32 cores, which makes entries fewer and hides a cost for each. It needs measuring again on a quiet one, and through all five doors.
The messages go by entries, which get fewer as the load grows. An order costs one more short hash, and one more copy of its answer.

## An overloaded cell

An answer now waits for its peers' jobs, which are long in an overload. `TestHospitalsThatOutgrowTheirCellGetAllTheRefusals` passed under its own seed, but only by luck. So we studied it under others, with the test unchanged.

| Beside one big hospital, the others' slowest order, of 1,500 ms allowed | Seeds 1 to 4 |
| --- | --- |
| With the gate switched off | 1,447, 1,395, 1,223, 1,460 |
| With the gate | 1,407, 1,595, 1,562, 1,546 |
| Jobs of 64 KB | 1,407, 1,595, 1,630, 1,676 |
| Half the throttle's burst | 1,427, 1,595, 1,562, 1,491 |
| A throttle that falls by a quarter | 1,407, 1,595, 1,562, 1,505 |
| A window of 512 while the brake works, which would ration the others too | 1,363, 1,287, 1,392, 1,309 |
| **The braked hospital may fill only half of that window** | 1,454, 1,195, 1,199, 1,215 |

That window was widened for the others' sake, and the big hospital was filling it. With the last line, eight seeds pass beside one big hospital and beside two. The cell serves about 8% less in those four seconds, all of it the big hospital's.

`TestAnOverloadedCellServesItsCapacityAndIsSoonNormal` has 594 to 597 ms of its 700, as without the gate. Under two other seeds, one run of four had 727.

## The takeover

Whatever has left a cell was applied by three trusted replicas, so the highest of any three notes bounds it. A suspect keeps no note, and so confirms nothing.

All five must still be heard, on another build. Three alone would be safe for clients, but the two that are away may have checkpoints of the old build's decisions, and would come back diverged.
For the same reason a takeover waits while a replica with no note is beyond the highest. An empty replica can stand in for a lost machine.

## Tests replaced

| Test | Old | New |
| --- | --- | --- |
| `TestFollowersDoNotWaitForTheCommitNoticeWhereAllLinksAreSlow` | Under 15 hops, for 14 made | Under 16, for 15 made. No follower can know of a commit sooner than the leader does there, so its digest needs one more hop. |
| `TestNoBuildTakesOverWhileOneReplicaCannotSayHowFarItActed` | No takeover if one replica lost power, lost its disk or is cut off | The first two were L1 itself. `TestNoBuildTakesOverWhileThreeReplicasCannotSayHowFarTheyActed` demands the same of three, and `TestNoBuildTakesOverWhileOneReplicaIsCutOff` is unchanged in substance. |
| `TestAMendedBuildTakesOverAfterARebootOnceTheDisksThatWereStuckAreVouchedFor` | One or five reboots wait for a vouch | Three or five do. One or two now serve with none, in `TestAMendedBuildTakesOverThoughTwoNotesWereLostAfterTheRulesHung`. |

The simulator now checks every answer of every seed against what the replicas really decided (`sim/confirmed.go`). Four planted bugs hold that and the takeover.

**A wrong guess.** A test with three blank disks served, which looked like a takeover on two notes. The simulator refuses to wipe a third disk, so there were three.
