# N30. Under `--despite`, an order that only its bill showed was dropped with no incident

**Showed.** In a review of [the replay](R1-replay.md). The cabinet's log lacked a forgotten order's line, and the operator went on. A resend was admitted as new.

**Cause.** The command left out every order whose lines had a gap, since its rules would make the missing call. But no rules run for one that can't be rebuilt.

**Fix.** The cell is shown such an order's lines. They raise an incident, and a resend is refused as taken. An order in flight is still left out, and fails.

**Test.** `TestAForgottenOrderThatOnlyItsBillShowsIsAnIncidentAndKeepsItsID`.

**Cost.** None.

**Reviewed.** A second model read it for parked orders, and for an application that rebuilds nothing, and found nothing.
