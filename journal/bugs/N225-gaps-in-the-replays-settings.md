# N225. Four gaps in what a replay does about settings

**Showed.** Each was shown twice, with a control. The first and the last were made by the fix of [N203](N203-widened-window-after-a-replay.md).

1. A cell was unfenced from logs that lacked a release, and the hospital then moved. `reconcile` passed over that release, whose line had no time, and the resend was released again.
2. The window was widened while `unfence` ran. N203's second release came back.
3. The retention had been lengthened in the lost time. The restored cell let the backup's own records expire by the old one, before anybody could apply the new. An acknowledged record was gone, and its dose no longer counted.
4. The ordering had changed as well, and the backup had an unfinished order. `unfence` asked for `settings --apply`, which was refused.

**Found by** the model that tested N203's fix, with real processes.

**Cause.** The replay's date shared a field with that of expired records, which also says whether a line with no time may be an expired order's. A replay chose what to pass over by the retention at its start, and the fence was lifted by that at its end.
Records expired whether or not the cell was fenced. And a change of ordering was refused along with every other setting.

**Fix.** The replay's date has its own field, which moves with a hospital. A change of settings ends a replay's run, so the command must be repeated. Nothing expires during a roll call, or in a fenced cell until its replay has begun.
A fenced cell that can't change its ordering takes the other settings, and `settings` then exits 1 and shows the difference.

**Test.** `TestWhatAReplayPassedOverMovesWithItsHospitalAndExcusesNoLineThatHasNoTime`, `TestAReplayMustBeRepeatedIfTheSettingsChangeUnderIt`, `TestARestoredCellLetsNoRecordExpireByItsBackupsRetention` and
`TestAFencedCellWithAnOrderInFlightTakesEverySettingButTheOrdering`. Each fails without the fix. The testing model's four cases were played again. In the second, `unfence` now stops and leaves the cell fenced.

**Cost.** One more field in the state, in a tenancy and in a page. A fenced cell keeps its old records until it is replayed.

**Reviewed.** A second model saw the four tests fail without the fix, and played the four cases again on real processes. In the second, a repeated `unfence` brought the order back, and its resend was not released again.
The older test that was changed only shares a function now. Further ways to break the fix were looked for only by reading, and none was found.
