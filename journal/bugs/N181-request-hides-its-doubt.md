# N181. A request's field such as `Call` or `At` hid that of its doubt or incident

**Showed** in a unit test, with a request whose fields have no JSON tags. The Go client, which the operator's commands use, took the request's `Call`, `Lane` and `Reply` for the doubt's,
and its `ID` for the incident's. `reconcile` goes by a doubt's call, lane and reply. An `At` that is not a time made the incident unreadable. The pharmacy has no such field.

**Cause.** Those lists left out a request's member only if it was spelled exactly like one of their own. Go reads names whatever their case, and takes the last.

**Fix.** The lists compare names without their case, as the check of a record's names already did.

**Test.** `TestARequestsFieldsHideNothingOfADoubtOrAnIncidentWhateverTheirCase`.

**Cost.** The two lists leave out such a field. The record still shows it.

**Reviewed.** A second model saw the test fail without the fix. By reading, a name is compared after its escapes are undone, and by the same folding as Go reads it with. No further case was played. No test was replaced.

A third model saw the test fail too, and listed a pharmacy order's doubt and incident. Each has `call`, `hospital`, `order_id` and the order's other fields, and the incident has `kind`.
