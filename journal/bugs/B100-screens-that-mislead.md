# B100. Screens of the console misled

**Found by** an independent model's test of the console, in a browser.

**Showed.** Ten small things.

| What happened | Now |
| --- | --- |
| A doubt that a colleague settled left the list, and the next patient's button came under the pointer. | It keeps its place, with its button disabled. So does a closed incident. |
| Enter, pressed twice, dismissed "It is too late to cancel" unseen. | After anything but a plain success the focus goes to the message, and not to a button. |
| The second of two who overrode or cancelled saw success. | They are told whose name and reason were kept. |
| The dialog said that an override "releases the dose now". | It says that another check may stop it. |
| An order whose override failed was "Overridden", and a cancelled rejection was "Rejected". | The badge says which, and the page that no dose was released. |
| Two replicas down gave no banner. | The banner names each that is not heard. |
| One hospital's pharmacist got the banner for another's failures. | They get it only for their own. |
| A mistyped hospital looked like an empty one. | An empty list says to check the spelling, unless the token names that hospital. |
| "The dose was released. It is released, not yet billed." | It is said once. |
| Headings broke in mid-word. | They don't. |

**Cause.** Each page was written for one person who is alone with a still cell.

**Fix.** As in the table.

**Cost.** The banner for failures was at first left as the whole cell's, since a time for each hospital would add to the replicated state. Each replica now keeps those in memory only.
For five minutes after a restart it can't tell whose an earlier failure was, and then shows everybody the banner, with a word that they may be other hospitals'.

**Test.** `TestASettledDoubtKeepsItsPlace`, `TestAnOrdersPageSaysWhatCameAfterItsRejection`, `TestACellThatServesStillShowsItsTroubleOnEveryPage`, `TestAFailureIsItsOwnHospitalsUnlessTheReplicaCannotTell`, `TestOtherHospitalsFailuresRaiseNoBanner`, and the scenes `consent` and `cancellation` in Chromium.
