# Bugs

## A forgotten vote can elect a second leader in one term

Found by `spec/rejoin.pml`, in the design (variant `STALE_VOTES`). C stands in term 2 and M votes for it. Both lose
their disks while the vote is on its way, so no poll hears of term 2. C stands in term 2 again and counts the old
vote, while M gives a new one to D, and each finds a third. The rule that closes it: a vote counts only for the life
of the candidate that *asked* for it, not for whichever life the voter has heard from last.
The code had this bug too. The simulator did not reach it, so `TestAVoteGoesOnlyToTheIncarnationThatAskedForIt` holds it.

## Forgetting a follower's match left Raft in a joint configuration

Found by the simulator's first seeds, as the panic "config is already joint". Raft takes two changes in one
ConfChangeV2 as a joint change, which keeps the follower's progress, so a wiped follower was never caught up and the
second try panicked. Now the follower is removed and added in two simple changes.

## The audit's search of doses reads was exponential on a correct run

Found by the simulator: with 100 orders for two patients, Porcupine ran out of its 30 s and the verdict was
undecided. A release placed before an overlapping read that lacks it was refuted only at that read, after trying each
subset of the orders between. The model now refuses such a release at once. It accepts the same histories.

## A disk rolled back by one sync could pass for current

Suspected on reading, and shown by the simulator's "rollback to the marker" ambush in 15 of 3,000 seeds. A replica
crashes between a sync and its marker, restarts trusted, and acknowledges the synced entry with no new write. The
marker still names the sync before, so a copy of that older disk starts trusted, without an entry that it helped to
commit. Now a replica that starts trusted syncs, and so moves its marker, before it acknowledges or votes.

## With some links down, a leader could hold a cell still for good

Found once the simulator demanded progress of three healed replicas while the faults of the other two stayed on: 18
of 6,000 seeds. Raft keeps a leader that any two peers answer. If one was a suspect nothing committed, and the other
refused to vote for anyone else. Or the leader did commit, but fed only two of the replicas that a shim could hear.
Either way three trusted replicas reached each other and no order finished. Now pulses say who hears whom, and a
leader hands over to a peer with a greater reach (`replica/reach.go`).

## A healthy billing system was called unavailable

Found by reading why orders had failed in `unidose-lab chaos --seed 101 --rate 3000 --count 200`, which passed: 370
ended `billing_unavailable` in seconds when billing and its shim had no fault. The cabinet had stalled for 6 s, and
the burst that followed filled billing's window. The rule that keeps one system's waiters from filling the cell took
a full window for an outage. Now it fails an order only if the epoch is closed or on probation.

## A damaged manifest could make records vanish without a word

Found by `store`'s test that flips and cuts each byte of the state's manifest. Pebble takes a bad last record for a torn
write, forgets the table that it names, and replays the newer WAL. The replica then had its latest checkpoint, a
matching marker, and none of the records in that table, so it could answer 404 for a dispensed order or take its resend
for a new one. It shows only between a flush and the next compaction, which the first version of the test, and the test
on real processes, both missed. Now checkpoints are chained (`store/links.go`), and a gap is damage. The format is now 2.

## One message with the largest term crashed four replicas

Found by the end-to-end test that sends absurd messages under a replica's certificate. Raft adopted the term, the next
election wrapped it round to zero, and Raft panicked. A proposal's seq could wrap likewise, after which no proposal of
that replica would take effect. Counts that no cell can have reached are now dropped.

## An epoch could open with no owner

Suspected while writing those absurd messages, and shown by an engine test. Zero is also what a shim with no epoch says
that it holds, so the replicas would never have found such an epoch silent. The engine now refuses it.

## A timely order was refused as too new

Found by the simulator, in 1 of 20,000 seeds as a cell that dispensed nothing, and in 9 of 600 once it checked each
such refusal. After a pause the cell's time lags, because the pulses that waited carry old clocks. If it lagged by
more than `ahead`, a fresh order got 422, which a client takes as final. Now a replica whose own clock finds the
order timely answers 503.

## A full cell was too slow to be reconciled

Found by `unidose-lab chaos --seed 102 --rate 3000 --count 200 --abilities neither --standby`, on a machine with three
times more work than cores. After fault 75, `reconcile` had settled 4,117 calls and was not done when its minute ran
out. Three things made a backlog feed on itself:

- Resolutions queued with orders, and so got 429 from the very cell that they would have drained. They now have a
  queue of their own.
- `reconcile` sent a hospital's voids one after another. Only a lane's have to be.
- Every tick visited every order in flight: 15 to 60 ms with 32,000 of them, ten times a second. It now visits the
  late orders and the bound calls. Sixty simulator seeds gave the same traces before and after.

The same command then showed a fourth, with 187,000 orders being resent: a full cell logged each of them, and all five
replicas applied it, only to refuse it. The replica that is asked now refuses it alone.

## A doubt named other hospitals' orders

Found by reading what the console was to show, and then shown by an end-to-end test. In total ordering all hospitals
share a lane, so `behind` gave a pharmacist the ids of orders that their token does not cover. It now has only their own
hospital's.

## A folder stayed locked after it was closed

Found when a test issued two tokens in a row while another test was starting nodes. A forked child shares the lock's
descriptor until it starts its program, so closing ours did not end the lock. It is now ended explicitly.

## The admin of one hospital could act on a whole cell

Found while writing a rule for every route. Vouching asked only for the admin role, so one hospital's admin could attest to a disk
that holds all 140. A move asked only for that hospital, though it writes records into a shared cell. Both now need every hospital.

## Changing a token could fail for no reason

Found by the test of access, which issues tokens while other tests start processes. The lock on `tokens.toml` did not wait, and a
child holds its parent's locks between fork and exec. It now waits.

## A backlog of large replies could never be reported

Found by reading, while the shim's tests were written. Reports were limited by count, so 500 replies of 64 KiB made a
message above the frame limit, which broke the connection and was sent again for ever. They are now limited by bytes.

## A leader that woke from a pause could tick the time of its sleep

Found by reading, while the simulator was written. Pulses that had waited in its sockets looked fresh, so an order
admitted just then got less than its deadline. A replica now takes no clock from the first pulses after a pause.

## A mover could say that a move was undone, and leave it under way

Found by the simulator, on one seed in about 11,000. A freeze was refused because a call was in doubt, and the doubt
was settled before the mover looked for the reason. It stopped without undoing the move, which then barred any move to
another cell. It now undoes the move whenever a freeze is refused.

## An order could fail before its deadline

Found by `outsider/run`: 30 orders ended `deadline` up to 29 ms before it had passed on the client's clock. An order is
dated by the cell's last tick, which may be 100 ms old and was made from pulses that were older still. The deadline in the
log is now half a second longer than the configured one, where retention leaves room for that.
`TestNoOrderFailsBeforeItsDeadline` holds it.

## A frozen leader's snapshot kept out the next leader's

Found by reading the shells, and shown by `TestASnapshotThatHasStalledHoldsUpNoOther`. A replica took one snapshot at a
time and refused others, so a leader that was paused half way held it back for a minute, though it might be the third
of the only three. A newer snapshot now ends the older one's connection.

## A sync that failed at the start hung the replica

Found by failing `fsync` with strace, from each of a thread's first twelve on. Pebble's fatal errors never return, and
nobody was yet watching for them, so the process neither served nor ended. The same test then found that Pebble panics
when a folder's sync fails. Both now end the process with the reason, and the disk is kept.

## `vouch` could stop the replica that it vouched for

Found by reading, and shown by a test that holds the lock. `vouch` opens the disk of a replica that is not yet
listening, and a replica that started just then found it locked and exited. It now waits up to 10 s.

## A body that never came kept its connection for good

Found by reading. Only headers had a time limit, and the server reads a refused request's body before it answers, so
anyone, with no token, could use up a replica's connections. A request now has 30 s to arrive.

## The audit believed a read's count of moves

Found in review. It held orders to one succession of owners, but a read by a cell that the hospital had left passed as
long as its doses were right. Reads are now held to the same succession.

## A system that hung for a minute left doubts, though it lost no reply

Found by pausing a billing system without `settle` for 65 s under load: seven orders never finished. The shim tries a
new connection every 3 s and kept only 16, so it hung up on replies that were still to come. It now keeps 64, and
[spaces out its probes](bugs/A5-shim-hangs-up.md) as it nears that limit.

The same run showed a weakness that remains. Each new connection is tried with one call. If no released order is
waiting to make it, all the orders that were held back pass the cabinet together, and then wait for billing where they
would have failed. No promise is broken, and a window bounds their number.

## Three faults that a new user met

Found by following the documents to the letter. The runbook's list of files for a new machine lacked `placement.json`,
without which a replica won't start. Its `resolve` got 401, because the token issued on the line before was not yet in
force: `token issue` now returns once it is. And stopping `up` or `demo` always took 5 s, because the shims were waiting
to tell replicas that had already gone: they are now stopped first.

## A long `timing.silence` could fail a fresh cell's first order

Found by `.ci/run`, where an interop test with a silence of 2 minutes lost its first order as `formulary_unavailable`. A
shim's pulse, next dial and resend were all fractions of the silence, so such a cell took 6 to 18 s to open its epochs.
The pulse is now at most 250 ms, and the others go by it. Nothing changes for a silence of up to 5 s.

## A wrong vote could hide the loss of the right one

Found by the simulator, in one seed of 102,000 (31204995207603). A replica voted wrongly, restarted and voted rightly,
and that vote was lost. The shim asked again only for votes that it lacked, and it had one from that replica. With just
three replicas left, the epoch stood still. It now also asks again wherever the votes that hold it up differ.

## A replica with 14 million orders took 1.5 GiB

Found by `unidose-lab bench stored`. Go's heap and Pebble's cache are limited to about 850 MiB together, but the cache is in
C's heap, where glibc keeps an arena for each thread. A store driven alone from 40 threads grew steadily to 398 MiB in
3 million orders, and with one arena it stayed near 240. The soak had not shown this, since its data hardly outgrows the cache.

## A late body got a good order refused

Found by the last independent check, reading the fix that gave a body 30 s to arrive. A replica paused between a header
and its body answered 400, which is final, even to the resend of a dispensed order. A client might then have ordered it
again under a new id. It now answers 503, or over HTTP/1.1 hangs up (see below).

## So did a late header

Found by the repeat of that check, which stalled a resend at each byte of its header: 98 of 173 got `net/http`'s own 400.
A connection whose read times out is now closed, and all 173 get no answer.

## And a late step of a move

Found by reading, after those two. `PUT /v1/moves/{hospital}` read its body by hand, so over HTTP/2 a late one still got
400, which stops a mover. All bodies now go through `httpdoor.ReadBody`, and a test tries each route that takes one.

## One of the outsider's planted violations could plant nothing

Found by `outsider/run --seed 84637924`, which saw no violation but failed its own self-test. The plant rewrote the last
order's position, and that order had been answered only over HL7, so the history held no record to rewrite. The plant now
picks the last order that has one. The rule that it tests is unchanged.

## A host's own folder could not run `status`, and a bundle kept a key that had left

Found by following `docs/cells.md` and the runbook to the letter. A bundle has no token, and `status`, the runbook's first
command, had no `--token-file`; nor had `order`, and `nodes --json` failed outright. And by reading: after a replica was
given to another host, `bundle` left its key in the old host's bundle too, though one name must never run twice.

## One hospital's burst got the others a 429

Found in review. Any refusal began an overload, which lowers the queue's limit to 512. So a hospital that had filled its
own share of 2,048 had every other refused until that was applied. An overload now begins only when the whole queue is
three quarters full, which takes more than three hospitals, or has stayed long.

## The fault that corrupts a disk had begun to miss

Found in review. A new log reserves nine files of zeros, and `chaos` chose among all files and all bytes, so it could
damage what nothing would ever read. It now chooses among the bytes that have been written.

## The simulator blamed a cell for probes that never reached it

Found by seed 221007817179385, one of 100,000. With two replicas left broken and a window of one second, five probes in a row
spent that second at the broken two, and were then rightly refused as too old. The demand was wrong, and not the cell. Probes
now go only to the replicas that were healed, so each of the five tries is a real one.

## Disks that were all slow sent every follower's clients away

Found in review, a quarter of an hour after ce28215 brought it in. A follower took its disk to crawl if the cell's ticks had
moved on during one sync, but they do that too when every sync is slow. It now needs three peers that say their disks are quick.

## A full cell failed orders just after a reboot of all five

Found by `outsider/run --seed 933680224`, in `flood`: 75 orders failed as `billing_unavailable`, though nothing had touched billing.
A cell's own outage closes every epoch for a moment, and a third of its room was waiting for billing, so those were shed at once.
Orders are now shed only when a system has been out of reach for 30 ticks. The engine's test had demanded that it be at once.

## A changed rule rewrote finished orders

Found by restarting all five replicas on a build whose limit was one lower. They replayed the last second of the log under
the new rule, and a dispensed order read `rejected`. Each entry now names the build that decides it: see [builds](builds.md).
`TestAChangedRuleRewritesNoFinishedOrder` fails at 8cd06f5, where the new build serves from the replayed log.

## Settings changed with the leader

A leader wrote its own file's settings into the log whenever they differed from the cell's, so one edited file changed the
cell at some later election, and changed it back at the next. They now change only by `unidose settings --apply`.
`TestSettingsChangeOnlyByARecordedCommand` fails at 8cd06f5.

## The doors misread orders

Found by sending public HL7 samples, and variations of them, to 8cd06f5. The cause was the same each time: a door read the few
fields that it wanted and ignored the rest. Each door is now an allow-list, as [intake](intake.md) explains.

| what happened | the fix | test |
| --- | --- | --- |
| 4 mg released 4 items, 700 UNT released 700, and 2 BOX released 2. | A unit must count, or be converted by the site's table. | `TestAnAmountThatIsNotACountOfItemsIsRefused` |
| An NW whose ORC-5 was HD, CA, DC, CM or ER was dispensed. | Only IP, SC and a site's own statuses pass. | `TestAnOrderThatIsHeldStoppedOrDoneIsRefused` |
| A seven-day course and an as-needed order were released whole. | Timing, dose and instructions must all mean one dose. | `TestACourseOrAnAsNeededOrderIsRefused`, `TestAnythingButOneDoseIsRefusedByName` |
| A dose due tomorrow and an expired order were released at once. | Admission checks the order's period. | `TestAnHL7OrFHIRDoseIsReleasedOnlyWhileItIsDue` |
| RXC components and DSC continuations were dropped. | They are refused, like every segment that is not listed. | `TestAMixtureOrPartOfAMessageIsRefused` |
| Reordering PID-3, or respelling an NDC, beat the daily limit. | The patient is chosen by type and authority, and an NDC has one spelling. | `TestNoSpellingOfAPatientOrADrugStartsANewDailyLimit`, `TestAnNDCHasOneSpelling` |
| `7^ORSYS` after `7^EPIC`, a second FHIR system, and a next dose under one ORC-2 each got a success and no dose. | The namespace, the other order numbers and the period are kept and compared. | `TestASecondHL7OrFHIRDoseUnderOneIDIsRefusedAsTaken` |
| A JSON order with `"unit": "mg"` was dispensed. | An unknown member is refused. | `TestWhateverIsNotAFieldOfAnOrderIsRefusedByName` |
| HAPI could not parse our AE for 2.7 and later. | MSA-3, which 2.7 withdrew, is left empty. | `TestHAPIParsesEveryKindOfHL7ACKInEveryVersion` |

## An old key was good for ten years

Found in a review of 8cd06f5. With a key that `unidose keys` had replaced, a stranger posed as the cabinet's shim and reported a live
call as void, so the real shim released the dose again. With an old replica key, a stranger forged a formulary reply and released
1,000 units. Nothing could end a key. Now the authority [revokes](keys.md) it through the log, and it expires in 45 days. With the check
for revocation taken out, `ARevokedReplicaKeyIsCutOffAndCannotForgeAReply` shows the 1,000 units. `ARevokedShimKeyCannotReportOnALiveCall`
showed the second release until cells stopped believing a void that they had not asked for, and still shows a false reply being believed.

## One long reply put 9,340 orders in doubt

A valid reply of 66,000 bytes overflowed the connector's buffer, which ended the connection. Each new epoch's `settle` fetched it
again. A [bad reply](bad-replies.md) now puts only its own call in doubt, and the connection goes on. The same review found that a
field given twice was read as its last value, that a negative price was free, and that `{"error": "busy"}` counted as an entry in
the register. Tests: `AReplyOf66000BytesHoldsUpOnlyItsOwnOrder`, `ABadListingFailsItsOrderAtOnceAndFreesItsBin`,
`AnErrorFromTheRegisterIsNoEntry`.

## Doses poured out while the register or billing hung

With the register hung, 155 of 201 controlled doses were released with no entry, and with billing hung 8,192 doses went out in one
second. A system on probation counted as in reach whenever no call was out, and all the waiting orders passed that test before the
first of them had made its call. A shim that restarted also forgot the probation. The cell now [keeps it](probation.md), and counts
doses and not calls. Test: `WithASystemHungOneDoseProbesItAndTheRestWait`.

## Patients' data went to other machines in the clear

An outside system had TLS only if somebody asked for it. One that is not on loopback is now refused without TLS, unless its
configuration says `insecure`. Test: `ASystemThatIsNotOnLoopbackNeedsTLSUnlessItIsCalledInsecure`.

## A cell that had forgotten dispensed again

Each was reproduced at 8cd06f5. The design is in [fence](fence.md).

| what happened | the cause | the fix | test |
| --- | --- | --- | --- |
| One flipped bit made a replica set its disk aside. `vouch` accepted it, and an acknowledged order was dispensed again. | The replica knew, and kept no note. | Every write of the log says that the disk was lost, until the replica has caught up. | `TestNobodyCanVouchForADiskThatWasSetAside` |
| On five restored or empty disks the cell served within 2 s, and a shim forwarded one call id twice. | Nothing compared the shims' memory with the cell's. | Witnesses, the roll call and the fence. | `TestACellThatIsRestoredWholeIsFencedUntilAnOperatorLiftsIt` |
| One undecodable entry from a peer made the other four set their disks aside. | Any failure to decode passed for damage. | Such an entry is refused on receipt, and bytes that pass their checksum are never damage. | `TestAnUndecodableEntryFromAPeerCostsNoDisk`, `TestAnUndecodableCheckpointIsNotTakenForDamage` |
| Setting a disk aside deleted the one set aside before. So did a crash half way through. | There was one folder, which was emptied first. | The earlier one is renamed. | `TestADiskThatIsSetAsideDoesNotDestroyTheOneBefore` |

## A revoked token kept working, and nobody knew who had read a chart

A token that was revoked on the operator's machine still dispensed, because each replica followed only its own file. Tokens are now
in the log ([tokens](tokens.md)): `TestOneCommandIssuesOrRevokesAtReplicasThatNeverSeeItsFile`. An HL7 sender had to put its token
in every message, and so in every archive. It can now show a certificate: `TestAnHL7SenderShowsACertificateAndLosesItOnAnOpenConnection`.

Reads, exports and refusals were recorded nowhere, and a record did not name its sender. There is now a [trail](trail.md):
`TestTheTrailSaysWhoDidWhatAtEveryDoorAndAfterAMove`.

## Proof of an incident was thrown away

A pharmacist voided a call that the cabinet had performed, so two doses left it and the record showed one. In another run
the call was resolved as out of stock, the record stayed `rejected`, and the patient got twice the limit. In both the true
reply reached the cell, which took any reply to an attempt that was over for a copy. Such a reply is now held against what
was believed: see [incidents](incidents.md). `TestALateReplyThatContradictsAPharmacistIsAnIncident` fails at 8cd06f5.

## `--void-absent` took a log that had been cut short

Eighteen orders were released twice. `reconcile` looked in the log only for the calls in doubt, so any file that lacked them
proved them void. It now also looks for every call that the cell knows was answered.
`TestVoidAbsentRefusesALogThatWasCutShortAndTakesAWholeOneUnderTraffic` fails at 8cd06f5.

## A stolen shim key voided a live call again and again

The real shim released one dose six times, and nothing was logged. A replica checked only that a report was about its
sender's system. A void is now taken only from a shim that was asked to settle that attempt, and only four times for one
call. `TestAStolenShimKeyCannotVoidALiveCall` fails at 8cd06f5.

## The doors believed one half of a message that contradicted itself

Found by a second model, which sent fresh messages to real processes after the doors had become allow-lists, and read the
cabinet's log. Each field was allowed on its own. What was missing was to hold it against the rest of the message.

| what happened | the fix | test |
| --- | --- | --- |
| `2 EA^Box of 10 tablets` released 2 items. With a site's table, `4 TAB^mg` released 4. | Every word of a unit's name, and its second coding, must agree with its code. | `TestAUnitWhoseNameContradictsItsCodeIsRefused` |
| `ONCE^Once PRN` was released at once. | A frequency's name is read as an instruction. | `TestAFrequencyWhoseNameSaysMoreThanOnceIsRefused` |
| A dose of 5 mg with the instruction "Give 10 mg" passed, as did "2 tablets now and 2 tablets with food". | Doses in one measure must be equal, and a text may hold one amount of each kind. | `TestTwoDosesInOneOrderAreRefused`, `TestARequestThatContradictsItselfIsRefused` |
| 20 tablets of 250 mg left for a dose of 500 mg, when the strength was in the RXO, was given "per 1 TAB", or was in a FHIR ingredient. | Each of those strengths is used. | `TestEveryStrengthOfOneItemIsUsedToCheckTheDose`, `TestAContainedMedicationsStrengthChecksTheDose` |
| An RXO for 4 mg, followed by an RXE for a bare 4, released 4 items. | That RXE needs a unit. | `TestAPrescribersMilligramsDoNotBecomeItemsByLosingTheirUnit` |
| A second dose got a success and was never released, if it differed only in the amount to give, RXE-32, a start before ORC-15, or a FHIR identifier's assigner. | Each is compared with the first sending. | `TestANextDoseThatDiffersInAmountOrTimeIsNoResend`, `TestTheSameIDFromAnotherAssignerIsNoResend` |
| Ordinary orders were refused: `tab(s)`, the SNOMED CT and NCI codes for a tablet, a TQ1-2 of `1.0`, "x1 dose". | They pass. | `TestTheUsualWaysToSayTwoTabletsOncePass`, `TestTheUsualCodesForATabletCount` |

## A dose counted from its order's date

An order dated almost a day ago was released, and seconds later no longer counted: 8 units went out against a limit of 4. One replica's
slow clock did the same to undated FHIR orders. And an order whose cabinet call was proven void a day later made a new attempt, whose dose
would have counted for nothing. Doses now count from `admitted_at`, the engine dated undated orders until [they were refused](bugs/F1-undated-resend.md), and a late order fails. See
[time](time.md), and the tests `AnOrderDatedAlmostADayAgoCountsFromWhenItWasAdmitted`
and `AVoidFailsAnOrderThatIsPastItsDeadline`.

## Two wrong clocks erased the cell

Two replicas were 8 days fast while two others were paused, so the wrong clocks were the median of the three that the leader heard.
The cell's time never went back, so every record expired, an undated order was dispensed twice, and every new order was too old, while
`/readyz` said ok. Likewise three clocks that were 10 hours fast for one second hid a dose and stopped deadlines. The time now moves with monotonic clocks, and
a majority that is over an hour away halts the cell. The tests are `TwoClocksEightDaysFastChangeNothingWhileTwoOtherReplicasArePaused`,
`ThreeClocksTenHoursOffHaltTheCellUntilTheyAreMended` and, with real processes, `WrongClocksExpireNothingAndAMajorityOfThemHaltsTheCell`.

## Setting the time back crashed a cell that was not halted

Found by the simulator, before it was released. The step made the waiting orders late but woke none of them, and the next tick failed one
while it was still looking at its lane. Confirming a time now wakes every task. The test is `SettingARunningCellBackFailsItsWaitingOrdersAtOnce`.

## Strangers, or one token, could stop orders

The design and the figures are in [floods](floods.md). Each is a case of `TestNoFloodKeepsAnHonestClientOut`.

| what happened | the cause | the fix |
| --- | --- | --- |
| 1,280 silent connections on each of three peer ports kept a restarted shim out. 1,024 blocked MLLP, and 64 a shim's `/readyz`. | A full port made newcomers wait for those who had filled it. | A full port closes its oldest stranger. |
| Four HTTP/2 connections with stalled streams held 32,000 goroutines, with or without a token. | Streams were limited for each connection, and connections for each port, but not their product. | A stranger gets 8 streams, and a token has a budget of memory. |
| 5,000 exports at a time caused elections, and other tokens got 503. | Each export read 256 records on the loop. | Scans take turns, and read a frozen view elsewhere. |
| A flood of reads got orders and other tokens' reads refused (`TestAFloodOfReadsGetsNeitherAnOrderNorAnotherReaderRefused`). | Reads took the share of the hospital that they read, and all reads of the cell itself took one share. | Reads have a queue of their own, shared by token. |

## The defences turned honest clients away

An independent test of keys, tokens and the ports found these. None released a wrong dose.

| What happened | The cause | The fix | The test |
| --- | --- | --- | --- |
| On two cores, a checker with the only token read 1,000 records a second from a replica, where it had read 10,000 to 14,000. | The rate for each token's reads applied even when there was nobody to spare. | It does not apply to a token that has the port to itself and only reads. That checker now reads 6,000 to 12,000. | `ATokenThatHasThePortToItselfReadsAtFullSpeedUntilItOrders` |
| A client sent 3,000 orders a second to one replica over HTTP/1.1. One election got 3,201 of 21,000 refused, and a shim's pause of 4 s cost 3,324 their connections. | Members ran out of room while the strangers' places stood empty. | Members may use those places. The same election then refused none, and the same pause cut no connection. | `MembersMayUseTheStrangersPlacesUntilStrangersCome` |
| An operator issued a name that one cell had and another had missed. The command failed, but from then on the second cell answered 401 to the true token, and `token sync` reported nothing. | Each cell was told of a new token before all had been asked. | A new token waits for all. A name that has two secrets is reported, and stops a move. | `AnIssueThatOneCellRefusesLeavesNothingInAnother`, `ANameThatStandsForTwoSecretsIsDisputedUntilItIsRevoked` |
| The runbook's way back from a lost admin token printed a token that got 401, with no word of why. | The cell had already had a token named `rescue`, and the replica's file did not. | The replica logs it, and the runbook makes a new name each time. | `AFiledTokenWhoseNameTheLogHasGivenAwayIsComplainedOf` |

## A halted cell would not list its incidents

At 2,048 open incidents a cell halts until one is closed. But `unidose incidents` answered 503 during any halt, so the operator could
not learn which call to close. The trail was refused too. Both had been written to work during a halt, and lost that when reads came to be
refused unless they say otherwise. Both now say so. `ACellThatIsRestoredWholeIsFencedUntilAnOperatorLiftsIt` reads them from a halted cell.

## Found while asserting the cores' invariants

**A task failed, and its call went out all the same.** A tick runs a late task once more, to learn what it is waiting for, on the
assumption that it can't go on. But a roll call that times out ends at the start of an entry. If that entry was a tick, a late task whose
reply had come during the halt did go on: it bound its cabinet call, and was then failed for its deadline with the vote already cast.
It needs a restart with a shim down, and an outage as long as the deadline. The simulator had not found it. We saw it on asking whether
"a task fails only if it has changed nothing outside" could be asserted. A tick now leaves a woken task alone, and `resume` fails it.
Test: `TestATaskThatGrewLateDuringARollCallMakesNoCallWhenItEnds`.

**A shim that used a nonce twice could make replicas differ.** Calls of a draining epoch were counted as awaited again only by a replica
that restarted. They are now matched to their epoch by its number. Test: `TestAnEpochThatReusesANonceLeavesTheTotalsTrue`.

**A late reply was read as that of the wrong call**, because `readable` passed the system's index for the call's. Only an application with
several calls to one system could meet it. Test: `TestALateReplyIsReadAsThatOfItsOwnCall`.

**A witness that lied could make positions wrap round** when the fence was lifted. Test: `TestAWitnessCannotMakePositionsWrapRound`.

## One odd reply could stop a cell, and some proof was still thrown away

A model that wrote none of the fixes above attacked 0521736 with stand-ins of its own, written from the contract. Each row was
reproduced with real processes, except those marked *, which were found by reading and reproduced in their tests.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| A cabinet that took 1.5 s a call, and could void a call that was still in its queue, dispensed 8 orders of 600. The rest stayed in doubt, most as `repeated_voids`. | Every attempt was settled after 1 s of silence, just before its turn. | From the third attempt on, each is left alone for twice as long as the last, starting at `timing.call`. All 600 are dispensed. | `TestACallThatSettleKeepsVoidingIsGivenLongerUpToFourTimesACallsTime`, since [C1](bugs/C1-voided-call-stops-every-dose.md) changed the waits and removed `repeated_voids` |
| In a quiet cell, two replies of `Internal error` in a row held up every order. | They named no call, so the first looked like silence and the second like a lost probe. | Such a line is blamed on the calls that were out when it came and that stay unanswered. The log names them. Blank lines are skipped. | `TestGarbageThatNamesNoCallIsBlamedOnTheCallThatStaysUnanswered`, `TestABlankLineIsNoReply` |
| In a quiet cell, one drug's replies were all too long. After 16 of them, no order for any drug was dispensed. | They counted as silence, and the probe was one more of them. | A reply whose only fault is its length shows that its system is at work. | `TestRepliesThatAreOnlyTooLongNeverMeanThatASystemIsBroken` |
| A gateway answered with an error for a hung register, and all 200 waiting controlled doses left with no entry. | A bad reply ended the probation. | It lets only the next dose probe, 16 times at most. | `TestABadReplyToTheProbeLetsOnlyOneMoreDoseOut` |
| A cabinet called a slow call void and then performed it, or a proxy sent a call twice. Two doses left, one was charted, and there was no incident. | The shim dropped any reply that its connection no longer owed. | It is reported as evidence, which can answer no call. | `TestAReplyThatFollowsItsOwnVoidIsReported`, `TestAnUnaskedReplyAnswersNothingButCanProveASecondDose` |
| A pharmacist said "out of stock", and the true reply came with 66,000 bytes. There was no incident, and the patient passed the limit. | A long reply showed only that the call was performed. | Its short members are held against the resolution. | `TestALateReplyThatIsTooLongStillContradictsAResolution` |
| * A system without `settle` that woke after ten minutes was not used again until a person came. | The shim had stopped waiting for its probe. | The ten minutes run only while the system is at work. | `TestAReplyIsHeardAfterASystemHasHungForAnHour` |
| With a list of doubts that had only `call`, `hospital` and `order_id`, `--void-absent` took a cut log, and 18 doses left twice. | Nothing said when the list was taken. | With such a list, the log must have every call that was answered on a connection that has ended. | `TestABareListMakesNoCutLogLookWhole` |
| One line with `"reply": "oops"` made `reconcile` refuse the whole log. | Only an object counted as a reply. | That call stays in doubt, and the others are settled. | `TestALoggedReplyThatIsNoObjectHoldsUpOnlyItsOwnCall` |
| * A second spelling of an NDC, sent as JSON, had a daily limit of its own. | Only HL7 and FHIR respelled it. | The chart has one spelling, whatever the door. | `TestEverySpellingOfAnNDCHasOneChart` |
| * Fourteen tablets with no start, and an end a week away, were released at once. | A period was measured only from its start. | With several items and no start, an end over two days after the order's date is refused. | `TestSeveralItemsWithOnlyADistantEndAreACourse` |

These gaps were looked at and left:

| Gap | Why it stays |
| --- | --- |
| A cabinet without `settle` is probed again once its last probe is in doubt. | Each such dose was ordered, is within its limit and is listed as a doubt. Otherwise one lost call would stop every hospital. |
| After billing or the register was away, the first dose is its probe. If the *cabinet's* reply to that dose is bad or lost, every order that needs the system waits until that one call is resolved. | We let another dose probe, and the simulator rightly failed 10 seeds of 2,500: two doses left while the register was away. So we took that back (`TestAProbeThatIsInDoubtAtAnotherSystemHoldsBackTheRestUntilItIsResolved`). |
| A bad cabinet reply for a controlled drug holds its bin. | The register's log must be in position order, and this entry needs `remaining`. `reconcile` frees the bin if the reply was only too long. |
| A log that is cut cleanly after the last answered call looks whole. | It is, byte for byte, the honest log of a system that hung at that moment. |
| A line that never ends and names no call silences its connection at each `settle`. | It can't be told from the calls that wait behind it. All of them are now asked for ever more rarely. |
| An order that was first sent with no namespace takes `7^EPIC` and `7^ORSYS` alike for resends. | Each must repeat the patient, cabinet, drug and quantity. To remember the first namespace would change a final record. |

## A replica that outlived a restore took itself to have diverged

Found by the simulator, at seed 2016 of fb6a301. The replica's last checkpoint had the same index as one in the restored cell's new log. Three
peers' heartbeats reached it before they had seen that it was on another history, so it stopped as diverged, and never testified. Digests are
now compared only within one stretch. Test: `TestOnlyADigestFromTheSameStretchShowsDivergence`.

## A cell that had lost only its last entry was not fenced

A restored cell's new leader begins with Raft's empty entry, and the engine counted that as part of the old leader's stretch of the
log. So it passed for the lost entry at the same index. A witness that had seen only that much proved nothing, and a replica that
returned with that entry in its checkpoint neither followed nor stopped. The simulator always lost five entries or more, and found
only the second effect. The engine no longer sees empty entries (`ACellThatHasForgottenASingleEntryIsFenced`).

## A move could take a proven dose off the chart

An incident adds its dose to the chart in the cell that raises it. If the hospital had just left that cell and came back before the
proof was relayed, the returning chart replaced the amended one. And a chart was copied again only with a new record, so a cell that
already knew the incident kept its old chart. Either way the dose stopped counting. A cell now amends the charts for all of a hospital's
incidents when the hospital arrives (`ADoseCountsThoughItsHospitalMovesBackBeforeItsProofIsRelayed`). About one seed in 12,000 showed it.

## A clean stop was not enough for a change of rules

The runbook's way to new rules is SIGTERM and then the new build. With real processes, the first two replicas to stop then refused to
start, because their last checkpoint had an order in flight that had since ended. Under load all five refused, because the cell stopped
with orders in flight. No answer was wrong. A replica that stops now waits for the next checkpoint, which takes up to a second, and a cell
that stops gives its orders two seconds to end (`AReplicaThatIsStoppedCleanlyLeavesNoFinishedOrderForNewRulesToJudge`,
`ACellThatIsStoppedCleanlyFirstFinishesTheOrdersInFlight`).

## A digest from a lost history stopped a replica

After a restore, a returning replica of another build checked the new history against the digest that a fellow survivor had reached
in the old one, and stopped as if its rules differed. A peer's digest now counts only if it is from the same stretch of the log.
One seed in 37,000 showed it (`APeersDigestIsComparedOnlyIfItIsFromTheSameHistory`).

## A cell waited in silence for a build that heard nobody

The only replica of the build that had to decide the next entry could be heard, but heard nothing. Its peers counted it as running, so
they neither went on nor said that they were halted. They now count only a replica that hears them
(`ACellSaysThatItWaitsForABuildWhoseOnlyReplicaHearsNobody`).

## A slip in the settings lost doses for good

With real processes, `window` was narrowed and put back a few seconds later. An order in between had pruned its patient's chart by
the narrow window, and the patient then got 17 units against a limit of 16. Charts are now kept for the widest window that the cell has
had, as far as retention allows (`AWindowThatIsNarrowedByMistakeAndPutBackLosesNoDose`).

## One slow clock got a timely order refused for good

A slow clock can make an outage seem short, which leaves the cell's time behind. A replica answers 503, and not 422, to an order that is
too new only by the cell's time, but it judged that by its own clock, which could be the slow one. The simulator excused any replica
whose clock was wrong, and 3 seeds of 18,000 failed once it stopped doing so. A replica now asks its peers' clocks too (`FreshSeeds`).
Our first fix went by half of the clocks heard, which two slow ones of three still outvoted. The refusal is now final only if three
clocks say that the date is too far ahead. So with two replicas down and a fast clock among the rest, an early order gets 503, not 422.

## The simulator made four wrong demands

| It failed a run in which | That was right, because | It now demands |
| --- | --- | --- |
| A restored replica stopped as outlived. | Its backup had applied entries that three vouched backups lacked. | That only such a replica stops. |
| A restored cell was never fenced. | One backup still said that its disk had been blank, so `vouch` was refused and the cell never started. | The fence, from backups taken once every disk has synced as trusted. |
| Three doses seemed to leave while the register was away. | The check compared the lost history with the restored one. | The same, within each history. |
| A move was undone in a world at rest. | A late reply raised an incident during it. | That the next attempt succeeds, unless there is yet another incident. |

## A stranded task made calls that it had started side by side

The [replay](bugs/R1-replay.md) has since replaced this mechanism and its tests.

The test kit found this, with rules that start three calls at once. After a restore, a person said that one stranded call had never been
made. The engine took that to mean that no later one had been either, which is true only if the rules waited for its reply. The other
calls were still in doubt, so the task could not fail, and it made the call afresh, though the lost history had told its client that it had failed.
The same mistake could fail a task whose later call had been performed. Now a stranded task makes no such call until it is known to have acted, and
fails only when the rules wait for a call that was never made and no other is out (`TestAStrandedTaskFailsIfNoneOfItsSideBySideCallsWasMade`,
`TestAStrandedCallThatWasNotWaitedForSaysNothingOfLaterOnes`). The pharmacy was not affected, because it waits for the cabinet.

In the same runs, the simulator wrongly demanded three copies of an entry that was committed before a restore, which had itself taken
the other copies away. It now excuses only the entries in the newest checkpoint on the restored disks, and not new ones that take their place.

## A failed sync at start-up passed for a damaged disk

Found by one run of `TestAReplicaWhoseSyncFailsAsItStartsStopsAndKeepsItsDisk` on a busy machine. A file's sync failed while Pebble
was opening, Pebble panicked as it cleaned up, and the store takes a panic there for damage. So a good disk was about to be set aside.
We had made a folder's failed sync fatal for this very reason. Now every failed write or sync of Pebble's is. The panic depends on
timing, so the test does not fail every time without the fix.

## A build with another list of calls misread what was on the disk

Records held their calls, and checkpoints their epochs, by place in `App.Calls`. After a build that added, removed or reordered a call, old
records showed replies under the wrong names or could not be read, systems swapped epochs, no tenant with an old record could move, and proof
about an added call made every replica panic. Now each task keeps the names of its calls and each epoch that of its system
(`TestOldRecordsOutliveAChangeToTheListOfCalls`, `TestATaskInFlightStopsABuildWithOtherCalls`, `TestASystemThatComesBackKeepsItsEpoch`).

## A stricter Check stopped the cell days later

`App.Check` ran whenever a stored request was decoded. After a build that lowered a limit, the first old record above it stopped every replica
as it came up for expiry, and again on replay. Now only a new request is checked (`TestAStricterCheckSparesOldRecords`). Likewise the default `Same`
compared stored bytes, so a build that added a field refused every resend of an older request as another request
(`TestAResendIsKnownAfterTheRequestHasGainedAField`).

## Found by adding an allergy check to the pharmacy

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stand-in that the pharmacy declared for a new system was ignored, so `init` said that it had none. | The lab's models of the four systems replaced the application's stand-ins. | They are added to them. | `TestAStandinOfThePharmacysOwnIsKept` |

With that, the program changes only in `pharmacy/`. The tests do not: the engine's and the configuration's use the real pharmacy as their
fixture, and script or list its four systems. To free them, `enginetest` needs rules of its own. That has not been done.

## Rules that changed a slice or a map made replicas disagree

A task kept its decoded request and replies from one run of the rules to the next. Rules that added a fee to a line of the request added it again in
each run, except at a replica that had restarted, which then voted for another amount. A `Stamp` that changed the request and returned false did the same.
Now a request or a reply whose type has a slice, a map or a pointer is decoded again before each use
(`TestChangesToARequestOrAReplyDoNotReachTheNextPass`, `TestAStampThatIsNotReportedIsNotKept`).

## A call that had been overtaken was made out of order, at a moment that replicas disagreed on

Two calls that a task had started side by side were voided in one entry, and a later task had overtaken one of them. The task should have failed.
It held that call back but made the other, and so could no longer fail. The overtaken call then went out whenever the task next ran, which at a
replica that restarted was at once. Now such a task makes no call (`TestATaskFailsIfOneOfItsSideBySideCallsWasOvertaken`).

## Four declarations went wrong quietly

| What an author wrote | What happened | Now | Test |
| --- | --- | --- | --- |
| A value, request or call with an unexported field, or one that embeds `time.Time`. | JSON left fields out, so a balance was stored as `{}` and read back as zero. | A panic at start. | `TestATypeThatJSONWouldLosePartOfIsRefused` |
| `Stamp` with no `Same`. | Every resend was refused as another request. | A panic at start. | `TestAStampNeedsASame` |
| `InOrder` twice for one call, as for both accounts of a transfer. | The first lane was forgotten. | The request is refused, and the log says why. | `TestACallIsNotQuietlyTakenOutOfItsFirstLane` |
| A reply with an object inside it. | `{"result":{}}` was read as a no. | It is a bad reply. | `TestAReplyThatLacksAnInnerFieldIsNotTakenForFalse` |

## Mended rules were given another key's value

A task keeps what it has read, and each run of the rules got those values back in order, whatever it asked for. So when rules were mended after a
fault, and now read another account first, they were given the first account's balance for it. The task now keeps a hash of what each read asked
for, and a run that asks for something else is a fault (`TestMendedRulesAreNotGivenAnotherKeysValue`).

## A task that ended just as its cell halted could hang every replica

A task that was woken and then failed at a tick stayed in the queue of tasks to run, because a halt in the same entry kept the queue from being
emptied. Its memory was kept for reuse. If the entry that ended the halt also admitted a task, that task was then in the queue under the old position,
could never be taken out, and was run for ever. A replica runs its tasks before each batch of commands, so only a halt for too many incidents,
raised by the tick itself, could have led to this. A task now leaves the queue as it ends (`TestATaskThatEndsJustAsItsCellHaltsLeavesNothingBehind`).

## Two ways to spoil a move

A `State` and a `History` of one name were refused only if one task claimed both. Otherwise they worked until their tenant moved, when a page took one for
a copy of the other, and the value was lost (`TestAStateAndAHistoryOfOneNameBothMove`). And a note or a rejection's reason could be of any length, though a record
has to fit in a page. Each is now a fault above 32 KiB (`TestNotesAndReasonsAreBounded`).

## Abridging made a receipt of an error

Found in a review of changed tests. `reconcile` abridges a logged reply that is too long, and gives it a `ref` of its own. It did so for any
reply that had a `ref`, even a null one. So `{"ref": null, "error": "..."}` from billing or the register counted as done if the error was over
60 KiB long, though a short one was refused. Only a `ref` that is text is now replaced (`TestAbridgingMakesNoReceiptOfAnError`).

## Late heartbeats made an outage seem longer than it was

Found by the simulator, at seed 2470 of ce3ed71, with no wrong clock. An outage is measured by what each wall clock gained on the cell during it.
The last tick before one outage had three readings that had been delayed, so those clocks seemed to gain more than they had. The cell thus made up
an old lag of 0.6 s in a step, and the doses that it had dated by the lagging time would have stopped counting that much early. A clock's lead is
now smoothed, so that one late reading hardly lowers it (`TestLateReadingsJustBeforeAnOutageDoNotMakeItSeemLonger`).

## A planted bug that no longer did harm

"A record that comes back is copied again" went uncaught for 10,000 seeds. It used to double a patient's doses, because charts were
rebuilt from the moved records. Now that state moves as state, it only wastes a slot, which no client can see. The planted bug is now
the same harm in the new mechanism: a chart that arrives is added to the old one. `TestResendsAndDoseLimitsHoldThereAndBackAgain`
catches the old edit.

## A busy system took the blame for a slow cell

Found by `outsider/run aged --seed 732702980` at 116b660, with eleven deployments sharing one machine. The cell acknowledged
about 450 of its 3,000 orders a second even before the first fault, so orders waited out their deadline, and 5,156 of them failed
as `cabinet_unavailable`. Nothing had touched the cabinet. A late order named whichever system it was waiting for, even one that
was only working through the backlog. It now names a system only if that system is out of reach, and otherwise fails as `deadline`
(`TestAnOrderThatWaitsOutItsDeadlineDoesNotBlameASystemThatIsMerelyBusy`).

Two things remain open. The cell's own outage closes every epoch, so a deadline that falls just then still names a healthy system, and some of
the 5,156 may have been of that kind. Asking that the system be out of reach for 3 s would narrow this, but would hide a real outage
from anyone who sets a short deadline.

And in the same run no new order was acknowledged for 10.1 s while two replicas were paused, which breaks the rule `serves`. About 90,000 orders were
waiting by then. We think that the machine was stalling, because the load generator, which waits for no answer, sent its own orders late. We did not record
the machine's state, and have not reproduced it:

| run of `aged`, all with that seed | acknowledged before any fault, a second | lateness of the generator then, p90 of each 2 s | `serves` |
| --- | --: | --: | --- |
| 116b660, beside ten other deployments and a build | 450 | 13 to 219 ms | broken |
| 20517a3, beside eight others, at a load average of 100 | 2,900 | not measured | kept |
| 0705173, confined to four cores | 2,900 | 4 to 11 ms | kept |

So a lack of processors alone did not bring it back. A slow disk that all five replicas share does give the same symptoms:
see [slow disks](slow-disks.md), which also mends the blame after an outage.

## A fast clock that was mended made an outage seem shorter

Found by the simulator, at seed 165214241052991 of 0705173. One clock was 139 s fast and was mended while the whole cell was off. It had thus
gained 139 s less than the outage lasted, and only three clocks were heard, so the cell believed it and stayed that far behind. Nothing expired early.
A clock that led the cell while three others agreed with the cell now counts with its whole offset. The time that this adds is not borne out by
three clocks' gains, so it ages no dose (`TestAFastClockThatIsMendedDuringAnOutageDoesNotMakeItSeemShorter`).

A review found that our first version also counted clocks that had not been heard since an earlier outage. A cell that lagged then took its one right
clock for a fast one, made up the lag in a step, and failed a waiting order early (`TestClocksUnheardSinceAnOutageDoNotMakeARightClockSeemFast`).
With two such clocks, a mended fast one can still make an outage seem short. The cell can't tell the two cases apart, and errs on the side that expires nothing.

## The simulator demanded a refusal that three replicas can't give

Seed 135358217149389 of 0705173 made no progress on an order that was dated nine minutes ahead. Only three replicas had been healed, and
two of their clocks were 17 minutes fast, so the order got 503 for a minute. That is by design: a refusal is final only if three clocks say
that the date is too far ahead. The simulator now lets such an order wait while two replicas are broken, if it is early by the true time,
has no record, has had a 503 from a healed replica, and a healed replica's clock takes it to be timely. It still demands a final answer
once all five are healed.

## The simulated operator ignored a call that five true voids had stopped

Seed 216266529412461 of 0705173 failed with "task o28 is not final". The register's shims were killed again and again, and the register
truly voided five attempts at one call. The call then stayed in doubt as `repeated_voids`, which is by design, but the simulated operator
never resolved it. The operator now resolves such a call as void, and the incident is allowed, only if the simulated system itself voided
that attempt and at least five of that call's attempts in all. Any other `repeated_voids` incident still fails the run.

## Records that could be destroyed, and tokens that could not be revoked

A review found these at 6033e26.

| What went wrong | The fix | Test |
| --- | --- | --- |
| Retention was set to 1 s and back. Records, the trail, closed incidents and recent doses were gone. | A shorter retention [waits](trail.md#a-shorter-retention) for the old one to run out. The simulator now has an admin who cuts it. | `AShorterRetentionDestroysNothingThatWasWrittenBeforeIt`, `ARetentionThatIsShortenedAndPutBackLosesNoDose` |
| Only the latest 1,000 acts were listed, so empty ones could hide that change. | Acts are paged, and the command lists them all. | `AnActIsListedHoweverManyFollowIt` |
| One hospital's evidence filled the cell's quota, and pushed out another's closed incident. | Each hospital has a share, and no incident is dropped by count. | `OneHospitalsEvidenceNeitherShutsOutNorDeletesAnothers` |
| A token that expired in the year 33658 made `tokens.toml` unreadable, which stopped `token revoke` and replicas. | Such times are refused, no invalid token is written to the file, and `revoke` does without a file that it can't read. | `WhateverACellHoldsTheFileStaysReadable`, `NoEntryInTheListOrTheFileKeepsATokenFromBeingRevoked` |
| A revocation shared an act with new tokens, and a full list declined them together. It also carried its whole token, which could be too large to send. | Revocations go first and alone, and carry only the name. | `ATokenIsRevokedThoughTheListIsFull`, `AFilesRevocationReachesALogThatHasNoRoomForItsTokens` |
| All admins had one share of a replica's queue, which a thief could keep full. | Each token has its own. | `AnAdminsFloodCannotUseUpTheShareOfTheOneWhoRevokesIt` |
| A revoked token's connections stayed open, and were not slowed as strangers' are. | The gate closes them, at every door. | `ARevokedTokenLosesItsOpenConnectionsAndNoOtherDoes` |

## A new build changed what old work meant

These four were reproduced at 6033e26. [Builds](builds.md#old-work-keeps-its-meaning) has the reasons for each cure.

- **A build that sorted a list paid one payee twice and another never.** Rules that were run again got a call's reply whatever request they now gave it.
  A call now keeps a hash of its request (`TestABuildThatWouldChangeTheRequestOfACallThatWasMadeDoesNotStart`, `TestMendedRulesThatChangeARequestStopTheirTask`).
  The same could happen on one build, to a task that read its history again after an incident (`TestAReplyIsNotUsedForTheRequestThatAnAmendedHistoryWouldGive`).
  The simulator now tries such a build whenever it changes builds, and 2 of 100 seeds failed before the cure.
- **A renamed JSON tag read a balance of 200 as 0.** `encoding/json` drops a field that it does not know. That is now a fault
  (`TestAStoredValueIsReadWholeOrNotAtAll`). Stored requests had the same flaw (`TestARequestWithARenamedFieldIsNeitherRunNorShownButStillExpires`).
- **`Record.Reply` gave another call's reply, or panicked.** It counted through an old record by the new build's list of calls. It now goes by the
  record's own names (`TestAnOldRecordGivesEachCallItsOwnReply`).
- **Rules that read the clock left five healthy replicas with five different records.** A replica stopped only if three peers agreed against it. The cell
  now halts when no three can agree (`TestACellHaltsWhenNoThreeCanAgreeAndGoesOnFromOneDisk`, `TestAMissingDigestIsAwaitedAndThenThreeThatDifferHaltTheCell`).

## The cell held proof and ignored it

Each of these tests failed at 6033e26.

| What happened | Why | What changed | Test |
| --- | --- | --- | --- |
| The cabinet said in a valid reply of 66 KB that it had released a dose. `doubts` did not show that, and both `resolve --never-performed` and `reconcile --void-absent` voided the call. | The engine threw the abridged reply away. | It keeps a reply that the rules understand, and shows it. It refuses a void, and a resolution with another outcome or count. `reconcile` takes a log that lacks such a call for one that is not whole. | `TestNobodyMayContradictAReplyThatTheCellUnderstands`, `TestACallWithAReplyOf66000BytesIsShownAsPerformedAndCannotBeVoided` |
| A call could also be voided after a reply that its shim no longer waited for. | Such a reply was dropped while its call was out. | It is kept in the same way. | `TestNobodyMayContradictAReplyThatTheCellUnderstands` |
| A long reply said that the dose had left, a second reply said that the bin was empty, and the order was rejected. | The two were never compared. | The first stands, and the second is an incident. | `TestAGoodReplyDoesNotHideALongOneThatSaidSomethingElse` |
| A slow call was performed twice and both replies came. There was no incident, and the patient passed the limit. | Only the latest epoch's shim was known by name, and the timeout had changed the epoch. | An answered call keeps the names of the shims that can know of it. | `TestEachPerformanceThatRepliesCountsOnce`, `TestTwoShimsThatHeardDifferentRepliesProveASecondDose` |
| The same happened when the second reply came after the hospital had moved. | The new cell took no second reply to another cell's call, and a relay did not say that it was one. | The names move with the record, and the relay says so. | `TestASecondReplyThatComesAfterAMoveCountsInTheNewCell` |
| A second dose did not count if a person had resolved the call, and a third reply never counted. | Each reply was held against the resolution alone, and every repeat had the number 1. | A reply is held against the system's earlier replies. | `TestEachPerformanceThatRepliesCountsOnce` |
| The shim dropped a long reply that followed a good reply or garbage. | It reported one bad reply for each question. | It passes the abridged reply on as evidence. | `TestALongReplyIsEvidenceWhateverCameBeforeIt` |
| The shim hung up between a slow call's first reply and its second. | The old connection owed nothing more. | After a late reply it keeps the connection for twice a call's time. | `TestASecondReplyIsHeardOnAConnectionThatWasGivenUp` |
| Abridging took the last of two members with one name. | It went through a map. | It keeps both, so the rules understand neither. | `TestAbridgingDoesNotChooseBetweenTwoMembersOfOneName` |
| Two replies whose ids differed above 2^53 agreed. | Numbers were compared as floats. | They are compared with all their digits. | `TestRepliesAgreeOnlyIfTheirNumbersAreExactlyEqual` |
| One guessed resolution switched off the simulator's whole audit. | The check gave one answer for the whole run. | Only the hospitals that a guess touched are left out. | `TestAWrongGuessExcusesOnlyItsOwnHospitalFromTheAudit` |

The simulator now draws a person who tries to void a long reply, and a proxy that retries one hospital's cabinet calls. Three planted bugs show that
it catches these cases.

One case was left short of exact: a second reply after a person's resolution. [C9](bugs/C9-second-reply-after-resolution.md) and
[N46](bugs/N46-replies-after-a-resolution.md) mended it.

## The doors passed over parts of the fields that they read

[One rule](intake.md#one-rule-for-the-parts-of-a-field) now covers them. Each test is in `guesses_test.go` of `pharmacy/hl7` or `pharmacy/fhir`,
unless it is named here.

- A unit's name or second coding that we did not know was taken to agree, so `mg^µg` and `mg^mg/kg` were mg. Each wording must now be known to mean the same.
- A dose with no strength for one item was not compared, so "5 mg once, dispense 30" released 30, and 1,000 mg at 10 mg/mL released 100 items. Both are refused.
- Second codings, original texts and the place of a code system were not read: `ONCE&Once&L&PRN`, `R^Routine^L^PRN`, `T^Timed for 22:00`, `PO^^Q6H`, and `EA` as "box of 10".
- `ignore_instructions` also switched off the check of a frequency's name, and FHIR's `category` was not read if it was only text.
- Harmless phrases could be joined into "one dose now and one dose with food". A text now passes only if the whole of it is listed.
- An NTE after an OBX, and the indication in RXE-27, RXO-20 or `reasonCode`, were not read. They are notes like any other.
- An order with no zone that ended before its own MSH-7 was released. It is now expired, and its resend still gets its record (`TestALapsedOrderIsRefusedUnlessItIsAResend`).
- A site's `time_zone` beat MSH-7's offset, and a dose left three hours early. A time on which they disagree is refused.
- A FHIR identifier whose type was in the older code system, or only in text, had no type to us, and became the patient. So did a social security number with no type.
- The ward `L&D` became cabinet `L`. A name with subcomponents is refused.
- Two spellings of one NDC had two lanes for one bin (`TestEverySpellingOfAnNDCHasOneLaneAtItsBin`).
- With MSH-16 `NE`, `SU` or empty, a rejected order got only a CA. That mode is refused unless the site sets `reads_outcomes`.
## A restored cell and moves

All were found by reading and trying the runbook, at 6033e26. [The design](moves.md#when-a-cell-is-restored) has the reasons.

| Bug | Fix | Test |
| --- | --- | --- |
| A cell that was restored to before a hospital left served it too, and `move` exited 0. | The fence is lifted with the other cells' homes. `move` compares all cells, and fences a second owner. | `ARestoredSourceLetsGoOfAHospitalThatLeftInTheLostTime`, `AMoveFencesASourceThatWasUnfencedWithoutAsking` |
| A cell that was restored to before a hospital arrived redirected it back, for good. | It answers 503 until `move` has copied the records again. | `AHospitalThatArrivedInTheLostTimeWaitsForItsRecords` |
| A receipt from the lost time made a second owner. | The destination is told that the move is undone, before the fence is lifted. | `AReceiptFromTheLostTimeMakesNoSecondOwner` |
| A copy resumed from a slot of the lost history, and skipped new orders. | A cursor counts only within one incarnation of the source. | `ACopyDoesNotResumeFromASlotOfTheLostHistory` |
| `reconcile` said "never performed" of an order that had been resent before the fence, and so had a new position. | A stranded call is looked for by its order and name. A line for a request that differs leaves it in doubt. | `AnOrderThatWasResentBeforeTheFenceIsFoundUnderItsOldPosition` |
| A dose that moved to a cell whose time had been put forward stopped counting early, by the size of that correction. | The destination's corrections no longer hide its lead. | `AHospitalDoesNotMoveToACellThatIsAheadBecauseItWasCorrected` |

The simulator never restored a cell that had neighbours. Runs with moves now end that way (`sim/lostmoves.go`), and three planted bugs check it.
It can't draw the last two cases: it does not run `reconcile`, and its runs are far shorter than a day.

## A position that comes late

Both were made by [that change](position.md), and found before it was released.

| Bug | Fix | Test |
| --- | --- | --- |
| An order that awaited the formulary while a move was undone got a higher position than a later order that counted more moves. The simulator found it at seed 128. | A hospital's orders take their positions before its count of moves changes. | `AMoveThatIsUndoneLeavesNoOrderBehindOneThatCountsMoreMoves` |
| `reconcile --void-absent` would have overlooked a gap in a bin's count, because a stranded order's new position is above every line of the lost history. It was found by reading. | For a stranded call, every gap in its lane counts. | `AnyGapInItsLaneTellsAgainstAStrandedCall` |
## Slow disks and frozen machines stopped a cell

[Slow disks](slow-disks.md) and [time](time.md#after-a-freeze) have the figures and the options.

- Checkpoints that took over a second each fell behind until the replica stopped applying (`TestSlowCheckpointsDelayNoOrder`).
- A commit of over 1.2 s cancelled every waiting request, so none was ever acknowledged, while doses left (`TestOrdersAreAcknowledgedWhileEverySyncOfEveryDiskIsSlow`).
- The ticks in a slow log put calls in doubt before they had left (`TestACellWhoseDisksAreStuckSaysSoAndThenGoesOn`).
- On slow disks, candidates split the vote and gave up too soon (`TestALeaderIsReplacedWhileEverySyncIsSlow`).
- After its own pause, a cell closed healthy shims' epochs and blamed their systems (`TestAPauseOfTheWholeCellPutsNoCallInDoubtAndNoSystemOnProbation`, `TestADeadlineJustAfterTheCellsOwnOutageIsNotBlamedOnASystem`).
- After a freeze, HL7 orders that were due were put off, and doses stopped counting 86 s early (`TestAfterAFreezeAnHL7OrderThatIsDueIsTakenAndEarlierDosesStillCount`, `TestADoseCountsForAWholeDayWhileTheCellMakesUpForAFreeze`).
## Found by attacking those fixes

| What happened | Why | The fix | Its test |
| --- | --- | --- | --- |
| Two tablets of 1 mg were released from a bin of 10 mg tablets, and 5 mL at 1 mg/mL as a vial at 10 mg/mL. | For a drug with `per_item`, a strength "per TAB" or "per mL" was passed over. | It is turned into the strength of one item, and must be the table's. | `TestAStrengthIsHeldAgainstTheSitesTableInWhateverUnitItIsGiven` |
| A dose of 10 mg in tablets of 5 mg released two strips of ten. | A tablet's strength was taken for the strip's. | If an item is a pack, a strength that does not say what it is of converts no dose. | The same. |
| A bare 100 beside "10 mg per mL" released 100 items. So did a bare 500 that replaced the prescriber's 500 mg. | Only RXO-11 was searched for the unit that the amount had lost. | So are RXE-5, RXO-4 and a strength's volume, with or without a number. | `TestABareAmountThatCouldBeInAMeasureIsRefused` |
| An untyped identifier from the authority `SSN` or `ssa` became the patient. | The list had neither spelling. | It has both. | `TestASocialSecurityNumberWithNoTypeIsNotThePatient` |
| A call waited 80 s at an HTTP server with one worker for each of `sockets`. | The canary kept a worker, so a socket of the next set was never read. | The canaries come out of the set, and a set of under four has none. | `TestCanariesTakeNoWorkerThatASetNeeds` |
| `reconcile` exited 1 each time, and left the other calls in doubt, if a call was performed twice and only its second, long reply had come. | It offered the first reply in the log, which the cell refuses. | It offers the one that the cell holds. | `TestReconcileTakesTheLoggedReplyThatTheCellHasHeard` |

## The simulator's own, found while moving the lead

| Bug | Fix |
| --- | --- |
| A run whose only fault was a cell that is off, and that also cut the retention, had no fault left to draw and panicked. | It draws the faults of single replicas. |
| A call that was bound 157 ms after admission was said to be past its deadline of 1.5 s. One flush had applied it and then 14 lagging ticks, and the check took the last one's time for the call's. | The check runs at lagging ticks too, and holds a time only against calls that were bound after it. |
| A scenario wanted a standby to ask exactly one question, though on probation a tick repeats it. | It allows one more for each tick that falls before the answer. |
## Found by attacking deferral

| What happened | Why | The fix | Its test |
| --- | --- | --- | --- |
| 6,000 owed calls drained into a healthy billing that takes 40 a second. Over 2,000 were in doubt at once. Where `settle` voids a queued call, 1,277 were voided five times and needed a person. | 256 calls were sent at once, and each that went into doubt made room for another. | The 256 is now the top of a window that follows how long replies take (`engine/drain.go`). | `TestABacklogDrainsNoFasterThanBillingCanTakeIt` |
| With that window, a billing that fell to 10 calls a second in the middle of a drain left 630 orders to a person within a minute. | Only replies shrank the window, and there were few. | A timeout makes it small at once. | `TestADrainSlowsDownWhenBillingSuddenlyDoes` |
| Billing answered `settle` and performed nothing, for ten minutes. Afterwards 38 orders needed a person. | Every void made the next probe due at once, so probes used up the five attempts of one order after another. | Only a void that was long in coming does that. Now 3 need one, since a probe is still believed void only four times. | `TestBillingThatSettlesButPerformsNothingIsSeldomProbed` |
## The store and its memory

[Segments](segments.md) has the figures.

| Bug | Fix | Test |
| --- | --- | --- |
| A wiped replica of a busy cell took snapshots for ever, because the log moved on during each. | The files go first, and the checkpoint is chosen last. | `ASnapshotHasTheCheckpointFromWhenItsBulkHadBeenSent`, and the row `wiped-busy` |
| The entry decoder kept each longest entry in memory. A heap profile of a soak showed more entries than the log keeps. | It clears its commands before each entry. | `TheDecoderLetsGoOfAnEntryThatWasLongerThanTheNext` |

## Cells on shared machines

**A slow processor kept the lead for too long, one time in five.** A new scenario stalled a leader for 40 ms in every 60, eight seconds
after it began to lead, and allowed it the usual 1.5 s to hand over. Three seeds of eight missed that. The preferred replica was
suspected, wrongly: with no preference, 32 runs of 160 missed it too, and the older scenario had passed by the luck of its timing. A stall
counted only from 50 ms, so these showed only in round trips, of which such a replica measures few. Any stall that misses a
heartbeat now counts if it recurs, and the slowest of 320 runs took 0.87 s.
## A new leader blamed a healthy system

Both showed when [another change](commit-notice.md) shifted the simulator's draws. Over 120 seeds, each had already failed its scenario in 7 to 10% of runs.

| Bug | Fix | Test |
| --- | --- | --- |
| After a pause of the whole cell, a shim sent its reports to the new leader before that was serving. They were dropped, and their system was on probation before they were sent again. | A leader tells shims that it leads only once it takes reports. | `TestAPauseOfTheWholeCellPutsNoCallInDoubtAndNoSystemOnProbation` |
| On slow disks, a new leader's first tick counted against calls that the last leader had bound, and that had not left yet. | Its ticks are lagging until it has applied the log that it inherited. | `TestALeaderIsReplacedWhileEverySyncIsSlow` |

## A replica that kept stalling was not avoided

A replica that ran for 20 ms in every 420 judged its peers on waking, before it had read their heartbeats. They all seemed to be gone, so it
never sent its clients to them. After a long stall it now puts off its next heartbeat by a millisecond. `TestFreshSeeds` found it.
## Found by overloading a small cell

| What happened | Why | The fix | Its test |
| --- | --- | --- | --- |
| A cell that had been overloaded stayed so, and spent its time on copies of replies. | Once commits took over five heartbeats, each shim sent all its reports to the next replica, again and again. | A shim stays with a leader that says it takes reports. | `TestReportsStayWithASlowLeaderForAsLongAsItTakesThem` |
| A move's steps could be refused in an overload. | They shared the orders' queue. | Every command that is no order has the commands' places. | `TestCommandsAndReadsAreTakenWhileOrdersAreRefused` |

## Left over from the attack on the doors

| What happened | The fix | Its test |
| --- | --- | --- |
| `,5 tablets` was read as five. | A comma before a digit stays with its number, which is then not one that we know. | `TestNeitherADecimalCommaNorARepetitionGetsATextPast` |
| `one dose now~one dose~with food` passed, because each repetition is listed. | Only one of a field's repetitions may tell of a dose. To judge them as one text was tried first, and refused `Take two tablets now~With food`. | The same. |
| A start in the hour that is repeated when summer time ends was read as the earlier of the two. | Such a start must be no later than MSH-7, as one with no zone must. | `TestAStartInTheHourThatIsRepeatedMustBeDueAlready` |
| A start in the hour that is skipped when summer time begins was due an hour early in New York. | The same rule holds near either change of the clocks. | `TestAStartInTheHourThatIsSkippedMustBeDueAlready` |
| An end in the repeated hour was read as the later of the two in Berlin, so a dose could leave an hour after it. | It is the earlier. | `TestAnEndInTheHourThatIsRepeatedIsTheEarlierOne` |
| A FHIR dosage whose `text` and `patientInstruction` word one dose differently is refused, because the check for a second dose takes sibling fields for repetitions. | Fixed later, as [A18](bugs/A18-one-dose-in-two-wordings.md). | `TestSiblingTextsMayWordOneDoseDifferently` |

## Found by attacking the cheaper cell

| What happened | Why | The fix | Its test |
| --- | --- | --- | --- |
| The rules went wrong for 112 of 1,000 deferred orders, and the other hospitals' 887 were never billed either. | A resumed order with a fault kept its place in the drain window, which begins at 16. | It leaves the window. The hospitals share room for 512 of those, since 2,048 incidents would halt the cell. | `TestOrdersThatFaultWhenResumedHoldUpNoOtherBills` |
| Billing performed a moved hospital's deferred bill twice and replied twice, and the cell that had sent it never heard the second reply. | The shim sent it to the cell that the call's id names. | It also goes to each cell that has sent that cell's calls on the connection. | `TestASecondReplyGoesToTheCellThatSentTheCall` |
| One flipped bit in the leader's segment was copied to a replica that took a snapshot. Every copy would have stopped at the same entry, when that record expired. | Segments were sent unread, and no compaction ever reads them. | The sender checks each segment, and stops if it is damaged. | `TestDamageInASegmentStopsItsSenderAndReachesNoPeer` |
| A hedge got 401, and the caller was told that nothing was admitted, while the first replica went on to release the dose. | Any answer below 429 ended the other attempts. But each replica judges a provider's token by its own clock and keys. | A 401 or 403 counts only once no other attempt is left. | `TestAHedgeThatIsDeniedDoesNotHideTheAcknowledgment` |
| With every sync at 600 ms, a leader that could commit nothing, or could not feed a shim's third voter, kept the lead for good. Three healthy replicas reached each other. | Raft gives up a transfer after an election timeout, and the next tick then left the successor one sync behind again. | The offer is renewed, with no entry in between, for as long as an election may wait for the disks. | `TestALeaderWhoseZoneIsHalfCutOffGivesWayOnSlowDisks` |
| An order was pending, its token expired, and `Place` returned the `Problem` that means that it was not admitted. | The refusal of a resend was passed on as that of the order. | Once a record has been seen, no error is a `Problem`. | `TestATaskThatIsPendingWhenItsTokenEndsIsNoProblem` |
## Found by running the whole suite

| Bug | Fix | Test |
| --- | --- | --- |
| With `silence` set to 5 s, an idle cell logged two stalls a second on each replica, and counted them in its metrics. The watch on a link allowed only for the default heartbeats. | It takes the longest gap that is well from the timing settings. | `TestASilenceIsAStallOnABusyLinkAndNotOnAnIdleOne` |
| The console said that a doubt "should clear by itself" although its reply was too long to take, and `settle` gives the same reply. | It does not say so of a doubt that shows a reply. | Seen in Chromium. No test. |
| Under floods a replica refused honest orders for over 10 s, and said that its disk crawled. No sync had taken over 200 ms, but the loop times them, and its turns took up to 370 ms. | The replica's own stalls are taken off a sync's time before the disk is blamed. | `TestAFollowerThatStallsDuringItsSyncsDoesNotBlameItsDisk`, and `unidose-lab chaos --floods` |
## Checks of the simulator that were wrong or weak

None of these is a bug in the product.

| What was wrong | Fix |
| --- | --- |
| New rules were said to change the request of the task `t1/t1`. The request quoted its tenant, which the check took for its id. | The new rules reword the tenant too where the two are the same, so the demand stands. |
| A slow replica crashed as it installed a snapshot, and was still down when it was asked whether clients should avoid it. One seed in 3,000 failed. | It is started first, and must then say that it is slow. |
| Four wrong clocks founded a cell 95 minutes behind, and the audit was not told. The watch on the cell's time waited for a tick that was not lagging, and the cell crashed before it had one. | It begins with the first tick of any kind. |
| The check of deadlines looked only after each flush, and excused every call that shared one with a lagging tick. | It looks after each pass of the rules, at the cell's time of that moment. |
| The whole engine could import a randomly seeded hash. All replicas of a simulated run shared the seed, so they would have agreed on a decision that used it. | One file may use it, and lets no hash out. Each index has its own seed. |
| A replica whose sync failed was reported to have ended with a line about a stall, which another goroutine had logged after the reason. | Logging ends before the reason is printed. | `TestTheReasonForFailingIsTheLastLineThoughOthersAreStillLogging` |

**`unidose-lab chaos --floods` failed,** until [T2](bugs/T2-flood-moves-the-lead.md) was mended. With load averages of about 60 and 200 on 32 cores, every honest order was
served within 10 s. But the flooded leader was far slower than its peers, so it handed over the lead and answered `/readyz` with 503, as
it is now meant to. The run counts both as failures. At the lower load the lead moved as the floods began, and that may have been an election.
A third run, at a load of about 35, failed the same two checks, and its logs look like an election: a follower gave the leader up as the floods began.
6033e26 had an election too, on a busy machine. On a quiet machine (f7e84dd, seed 1909293651) `/readyz` recovered within its 10 s, but the lead still moved once.
The likely cause is that a leader is now given up after 120 ms of silence, which the first second of the floods can cause. The check is unchanged.

## A payment that was stuck for good after a restore

The [replay](bugs/R1-replay.md) has since replaced this mechanism and its tests.

A payment had no position in the backup. In the lost history it came after another, admitted later and wholly forgotten, which paid its payer. After the
restore the rules rejected it as over the limit, though its card had been charged. It was set aside as a fault, as designed. But closing the incident
only ran the same sound rules again, so it held both its accounts for ever. The payments example found it, with fresh seeds.

Such a task now ends as `rejected`, with the reason `fenced`, once a person closes its incident, and the simulator's operator does so. The test is
`TestADisplacedOrderThatTheRulesCannotExplainEndsWhenAPersonClosesItsIncident`.

That ending was unsafe for the pharmacy, which reaches it if the formulary's answer changes across the restore. The dose that had left was not
counted, so the next order was released past the daily limit. HL7 and FHIR said that nothing was released. The incident did not say what closing it would do,
and to have closed an earlier fault of the same task counted as consent. Now the incident says so, only that incident counts, its reply amends the chart, and
the doors say that the dose left. The test is `TestADoseThatTheRulesCannotExplainStillCounts`.

A displaced order whose drug had since left the formulary ended as `not_on_formulary`, and nobody was asked whether it had been released. Only a task that had read
something was doubted, but a fresh reply can change an outcome too. The test is `TestADisplacedOrderWhoseDrugHasLeftTheFormularyIsAskedAbout`.

## A restored cell could not copy a hospital again

A hospital moved from cell b to cell a, and a move onward to c was begun. Then a was restored from before both. Lifting its fence undid the second
move, which raised the version of the hospital's home. Cell b had not heard of that, so a refused its pages as another move's, and undoing a move
left the hospital with no owner. The mover now tells the source the latest home before it copies again. One fresh seed in about 15,000 found it.

## Found by measuring slow replicas at the peak

| Bug | Mended by | Test |
| --- | --- | --- |
| A leader that turned slow within 3 s of taking the lead kept it until those had passed. | Its trial excuses it only if its predecessor was slow too. | `TestALeaderThatTurnsSlowJustAfterItTookTheLeadLosesItAsSoonAsAnyOther` |
| A follower that returned was sent all that it had missed in one turn, which stalled and deposed one leader after another. | It is sent a little in each turn. | `TestAFollowerThatReturnsIsSentWhatItMissedALittleInEachTurn` |
