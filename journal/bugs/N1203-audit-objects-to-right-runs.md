# N1203. `audit` objected to padded codes, and to joined logs

**Found by** the fix of [B7](B7-padded-code-hides-an-interaction.md), and by an independent model's test of the fixes of calls.

**Showed.** A right rejection for `"d0011   "` was a `wrong_result`. A controller's log, joined to its copy's as the manual says, had a `duplicate_call` for each line that they shared.

**Cause.** The audit compared codes as they were written, and took every line for an action.

**Fix.** It reads each word of an entry and of its alternates, and pads a National Drug Code. That is written anew, since the audit must share no logic with the rules.
Lines that are the same in all, their time and `ref` too, count once. That is done where files are read, so the simulator's logs are judged as before. Lines with no time are never merged.

**Cost.** A run of library 0 that missed a padded interaction is now reported, as it should be. Two tests planted a second dose by copying a line, and now give it a `ref` of its own.

**Tests.** `TestAnInteractionCountsHoweverTheFormularyWritesItsCode`, `TestANationalDrugCodeIsOneDrugInEachOfItsForms` and `TestALineThatTwoJoinedLogsShareCountsOnce`.
