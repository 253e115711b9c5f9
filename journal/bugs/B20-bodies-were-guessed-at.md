# B20. A resolution's body was guessed at, and a dose left twice

**Found by** an independent model's test of the JSON door.

**Showed.** `"void":false,"Void":true`, `void` given twice, and `"void":true,"dry_run":true` each got 204 and a second dose.

**Cause.** Resolutions, closures and evidence were read with a plain `json.Unmarshal`. The search for the same mistake found two more: `POST /v1/vouch` never looked at its body, so `{"dry_run":true}` vouched, and protojson takes a null for an absent member in acts, replays and moves.

**Fix.** `internal/front/api/strict.go` reads the body of every route that changes something, and replaces the reader that cancellations had to themselves. It refuses a member that is unknown, repeated, null, in another case or not UTF-8. Evidence's replies must also pass `strictjson.Check`.

**Weighed, or tried and dropped.** One `strictjson.Check` of the whole body is shorter, but a reply that is nested 32 deep is good, and is two deeper inside evidence. `reconcile` would then have been refused a true line. So each value is checked by itself. `POST /v1/backup` changes nothing, and is left as it was.

**Cost.** A program that sent members which were ignored now gets a 400 that names one.

**Test.** `TestNoRouteThatChangesSomethingGuessesAtItsBody`.
