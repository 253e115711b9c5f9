# N17. A dispensed order's resend got `too_long` after its site began to read another segment

**Showed.** Found while trying to break [A2](A2-resend-after-a-vocabulary-changes.md). A message with a long Z segment was dispensed. Its site then named a field there, and the resend got AE.

**Cause.** The bound of [S2](S2-wordy-hl7-message.md) depends on the site's fields, and it refused a message before its ids were looked up.

**Fix.** Of such a message only the segments with the hospital and the id are read, under the same bound. The cell is then asked, as for any other refusal.

**Test.** `TestAResendGetsItsRecordThoughItsSiteNowHasTooMuchToRead`.

**Cost.** That of A2, for these messages too.

**Reviewed.** A second model read the fix for a way to have a half-read message admitted as new, and found none: each of its orders carries the refusal. No case was run.

A third model played it at a real cell. The resend got AA, and another patient or id got AE. But a long token defeated the look-up: [N175](N175-long-token-is-too-long.md).
