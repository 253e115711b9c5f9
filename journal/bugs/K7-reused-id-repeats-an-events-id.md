# K7. An order id that is used again repeats its event's id

**Fixed.** The manual admitted it, and an independent test of a0470668 showed `forward` overwriting one patient's dispense with another's.

**Cause.** The id was a hash of the hospital, the order's id and the kind, since a restore must give the same id again.

| What could tell two uses apart | Verdict |
| --- | --- |
| The patient and the drug | The same patient may get the same drug under the same number. |
| The order's date, or its admission's | No action log has the first, and a replay only estimates the second. |
| The cabinet's `ref` | A person who settles a doubt makes one up, and a later replay finds the true one. |
| The admission number | A rebuilt task gets a new one. |
| **The cell and number in the id of its call** | Chosen. It is in the logs, and a move keeps it. A movement, which only a resend brings back, has its own date. |

An event stores that as its *use*. One of format 13 has none, and keeps its id. A restore of a format 13 backup gives none to what dates from before the cell serves again, since the lost cell told those with none.
So take a backup after the upgrade: if an older one is restored, the events of format 14's time are repeated under other ids.

A task that did nothing, was lost in a restore, and is then admitted and rejected again, has a new id. The simulator's first check demanded the old one, and met that once in 5,021 retellings, after a skipped horizon. It is a new decision, so the check now leaves it out.

**Tests.** `TestNoTwoEventsShareAnIDThoughTheSameIDsAreUsedAgain`, and `checkUse` in every simulated restore.
