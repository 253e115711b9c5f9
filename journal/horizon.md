# A restore waits out the horizon, and knows a log by its mark

`unfence` took a call's absence from the logs for proof that it was never made. Where no shim survived, it judged a log by its file's dates, by asking about ids that it guessed, and by a note in the deployment's folder.
Each guess refused some whole logs ([N883](bugs/N883-idle-cabinets-whole-log-is-refused.md), [N1622](bugs/N1622-mirrored-log-is-refused.md)) and passed some short ones ([N886](bugs/N886-stale-logs-pass-with-no-shim.md), [N1621](bugs/N1621-voids-speak-for-an-empty-log.md)).
A rename or a `chmod` was enough (B104): all ten orders of the lost time read 404, and the five that were dated ahead left twice. No log at all has a cancellation ([N885](bugs/N885-cancelled-order-dated-ahead.md)).

## The horizon

A cell admits nothing that is dated over `orders.ahead` after its time. So a cell that waits that long after the loss, and then refuses unknown orders with earlier dates, repeats none. The logs then matter for counting doses and for bills, and no longer for a second release.

| Question | Choice | What else was weighed |
| --- | --- | --- |
| Who enforces it? | The engine declines the act. The command only waits. | A wait in the command alone is skipped by any other client of `/v1/acts`. |
| When was the loss? | The first tick under the fence at which the cell can tell the time. | `restore` can't put its own time in the state, since five hosts must write the same bytes. The time at which the fence is raised is still the backup's. |
| How is the wait counted? | By the cell's time, less every step of the clocks. | Counting ticks needs no clock, but must take each for 90 ms, and so waits 34 s longer. |
| What error is allowed? | 10 s: each cell's time may be 5 s wrong. An unconfirmed step back is added. | |
| What if `ahead` is shortened under the fence? | The longest counts. | |
| What if a witness saw the old cell after the fence? | The wait and the mark begin afresh. | |
| Is `--lost-at` held against the backup's time? | No. It is the operator's word, and the act records it. | A refusal would catch a wrong time zone, but leave a drill with whole logs no way to skip the wait. A time that has not come yet is refused. [Since then](logs-on-a-word.md) one that the logs contradict may be too. |

**Cost.** A restore that is unfenced at once serves 5 min 10 s later. An order pays nothing.
The minute that is spared for dates with no seconds now follows from the horizon, and never from `--lost-at`.

## The mark

Each shim of a fenced cell asks each instance to settle an id with the fence's nonce and that instance's own number. A log that has that void was read after the fence, and is that instance's.
An [earlier attempt](N886-mark-attempt.patch) had `unfence` make the mark, so every first run was refused. Here it comes before the systems' restart, and a replica shows its fence only once the shims have reported their marks, or after 5 s.

| Where to put the mark | Why, or why not |
| --- | --- |
| Before each testimony | Every start of a whole cell would then write in the vendors' logs. |
| On a connection of its own | A system may serve only one. |
| **On the calls' connection, again on each new one** | It needs no timer, and reaches a system that was down as soon as that is back. |

A shim that kept its disk still speaks for a log, mark or not. So a copy that races a system which was down at the fence passes in that case.

A blank spare's log has a mark too. So a log with no action needs the operator's word if a forgotten order surely owed it a call. That also stops an honest restore in which billing has never answered and no shim is left. The two are the same in every byte.

**Without `settle`** there is no mark. To demand `--despite` for each such log would stop every documented restore of such a site, and teach operators to type it. So a log with actions passes on the word that the command asks for, and the command says so. An empty one needs `--despite` if any order may have called it.

**What is left,** with every shim's disk lost. A stale log of a system without `settle` can leave a dose uncounted, fail an order of the backup that had been released, or repeat a bill. So can a blank spare's log, if its doses had no bill or entry. Only [keepers](keepers.md) would end that. [N2080](bugs/N2080-stale-log-fails-a-released-order.md) has since narrowed it for the backup's orders.

`reconcile --guided` took a change of the inode for a new copy. It now wants a write or another file, and then goes by the word that is typed.

## A kept token that was revoked

For [N981](bugs/N981-kept-token-was-revoked.md), `unfence` could replace the operator's token after every restore of the folder. That ends every case, but each program that holds the kept token then gets 401.
Instead `token revoke` leaves an empty object at each place that its folder has backed up to, and `restore` sets aside a kept token that has one. A revocation that can't reach the place is safe only after the next backup.

## Fault tests that were replaced

| Test | Old bound | New bound |
| --- | --- | --- |
| `TestACopyFromBeforeTheLossIsRefusedThoughNoShimRemembers`, `TestAMirrorsOldCopyPasses…`, `TestWholeLogsPassThoughTheyWereCopiedBeforeTheRestore` | A copy is judged by its dates. One from before the fence may pass. | `TestALogIsWholeOnlyWithItsOwnMarkOfThisFence`: with `settle`, none from before the fence passes. Without, none is refused, and `TestNoDoseLeavesTwiceThoughTheLogsAreStale…` checks the resend. |
| `TestAnEmptyLogIsRefusedIfItsSystemMayHaveBeenCalled`, `…ThoughItsOneDoseTookAnotherOrdersNumber`, `TestVoidsDoNotSpeakForAnEmptyLog…` | Refused if the instance says that it performed a call, or after over four callers. | `TestALogWithNoActionIsRefusedIfItMayLackACall`: refused after one, unless it has its mark and was owed nothing. |
| `TestAnIdleCabinetsEmptyLogPasses…` | Passes with `settle`, or with up to four rejections, or by its dates. | Passes by its mark. Without one it needs `--despite`. |
| `TestWithNoShimLeftUnfenceTakesWholeCopies…` | The signs `early` and `empty`. | The sign `unmarked`, and for another instance's log too. |
| Tests of a replay whose billing, register or cabinet had no line | Passed by asking the instance. | They give `--despite`, and check the same afterwards. |
| The simulator's operator | Gave an idle instance's own file. | Copies marked logs, and gives the word only for `empty`. In a quarter of its restores the logs lack the whole lost time, and no task may act twice. |
| The first form of that check | No call that declares no act before it is made twice. It failed the payments example under seed 33859327900049, whose debit follows a charge and does not declare so. | No call is made twice, unless the short logs lack it, and its task had acted or was past failing before their end. Such a call is owed, as a bill is. |
| The simulator's wait for a lifted fence | A minute. | That, plus `ahead` and any unconfirmed step back, if it waits out the horizon. Seeds 42148094295144 and 171570087413952 showed the step. |
| Other tests, the benchmark and the outsider | Unfenced at once. | They give an early `--lost-at`, so that their timing is as it was. The simulator waits if `ahead` is short or the logs are. |
