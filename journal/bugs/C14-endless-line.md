# C14. One reply that never ended stopped every dose

**Showed.** `endless-line-stops-other-orders.py`: the cabinet answered one call, and each `settle` of it, with a line that trickled for ever. None of 60 other orders was dispensed.

**Cause.** Each new epoch asked about that call first, on the one socket that all replies share.

**Fix.** The engine marks a question as *apart* if the attempt has had a bad reply or has been asked about before. Over `lines` and MLLP the shim asks each such question on a
connection of its own, 16 at a time, and closes that after one answer or `timing.call` (`shim/apart.go`, `connector/ask.go`). An answer there does not count as a sign of life for the
calls' connection. A first question still goes with the calls: after a shim's crash there are hundreds, and they should not each cost a handshake. So an endless line can silence two connections, and since [N171](N171-lost-questions-go-sixteen-at-a-time.md) one more for each shim that starts or takes over.

**Test.** `TestAQuestionThatGotNoAnswerIsNextAskedApart`, `TestSuspectQuestionsTakeTurnsAwayFromTheCallsSocket`, `TestAnAnswerOnAnotherSocketDoesNotKeepADeadOneInUse` and
`TestAQuestionAskedApartEndsWhateverComesOfIt`. The simulator asks apart too. The reproduction holds.

**Cost.** A system with `settle` must accept 16 more connections. A new field in a vote.

**Reviewed.** A second model looked at systems that can't answer apart ([N22](N22-never-answered-apart.md)) and at HTTP ([N35](N35-endless-settle-over-http.md)).
The second silent connection costs other orders one more `timing.call`, and the reproduction fails none of them.
