# F10. One order's date stopped the Go client from reading that patient's doses

**Showed.** `go-client-cannot-read-an-accepted-date.py`. An `ordered_at` with a lower-case `t` or `z` got 200. `Get` and `Doses` then failed.

**Cause.** The date was parsed in upper case, but kept as it was written.

**Fix.** The spelling that was parsed is kept. Go's parser also takes an hour of one digit, a decimal comma and an offset of 24:60, which are not RFC
3339 and which other clients can't read. Those are refused.

**Test.** `TestARecordShowsOnlyDatesThatAnyClientCanRead`.

**Cost.** Those three malformed spellings get 400, or 422 at the FHIR door.

**Reviewed.** A second model read the spellings that are refused and kept, ran no further case, and found nothing.

A third model resent one order to a real cell with seventeen spellings of its date, and each was matched or refused as this says. The audit had not learnt of the change: [N133](N133-audit-and-a-lower-case-date.md).
