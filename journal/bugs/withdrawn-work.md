# The bugs that a withdrawn line of work had found

A line of work after 4d6f7d2 was withdrawn. It added backups and `recover`, cancellations, overrides, doses of longer orders, sites' declarations,
REST handlers, keyed calls and versions of the rules, none of which this tree has. Its journal also listed the bugs that it met. Each was held
against the code of 4d6f7d2 **by reading, and none was played here for this page**. A bug's own file says what was seen, and how it was fixed.

## In this tree, and new

| Bug | Where | Id |
| --- | --- | --- |
| A JWT's name may hold a newline or an escape, and `acts`, `incidents` and `token list` print it as it is. | `access/jwt.go` asks only that it is not empty. | N1 |
| A panic in an HTTP handler leaves no trace. | `server/https.go` discards net/http's error log. | N2 |
| A leader that keeps stalling for just over an election timeout never ticks, and keeps the lead. | It is always drowsy (`replica/clock.go`), and `watchLeader` steps down only if it is deserted. | N3 |
| A chance run of slowish syncs in a quiet cell moves the lead. | `measureCost` samples one sync at many heartbeats. | N4 |
| Probes that skipped their gap still double the next one. | `noteProbe` counts every probe. | N5 |
| The reply to a formulary call whose order has ended is not heard, so a quiet formulary seems silent. There a cancellation ended the order, and here its deadline can. | `lateReply` never calls `hear`. | N6 |

## In this tree's doors

| Bug | Where | Id |
| --- | --- | --- |
| A FHIR dosage that words one dose in two ways is refused. | `limitToOneDose` | A18 |
| A start in Berlin's repeated hour is due an hour late. | `er7.ParseTime` | F6 |
| `, 5 tablets` and `. 5 tablets` are read as five. | The pattern `word` drops a sign that a space follows. | N8 |
| `1 tablet now~1 tablet now` is read as one dose. | `limitToOneDose` lets the same words repeat. | N9 |
| A FHIR start with only a date begins at midnight in UTC if `authoredOn` is in UTC, so tomorrow's dose can leave this evening. | `fhir/dosage.go` | N10 |

## In this tree, and known already

| Bug | Id |
| --- | --- |
| A flood moves the lead. | T2 |
| A burst of calls puts a healthy system on probation. | T7 |
| A replica that stops for its build says that it has diverged. | D12 |
| The Go client asks all five replicas again and again in an outage, and chaos at capacity leaves orders unfinished. | O11, T1 |
| A crash in the middle of an upgrade halts the cell. | R6 |
| Rules that never return stop the mended build too, and a loop that overlooks `ErrNotYet` never ends. | L1, L5 |
| A parked task that a new build can't plan stops the replicas. | A1 |
| Calls that a system turns away for good stop every tenant. The handlers that could say so are not here, but a void does the same. | C1, C2 |
| The simulator's operator can't settle a backlog in the time allowed. | T8 |
| Its last check probes a cell that three wrong clocks founded before the time has been set right. | T8 |
| Its check of probation misses the replies to orders whose clients have given up. | T8 |

It also corrected the simulator's demand that the term stands still after a slow leader was replaced, since the lead may rightly move once more, to
the replica beside the shims. That is a wrong check and no bug of the product, and is left to the mending of T4 and T8.

## Only in what was withdrawn

| Feature | Its bugs |
| --- | --- |
| `recover`, and the checks that it loosened | Logs copied before the loss, a second run with a longer log, systems' clocks that were a year off or counted in another unit, an old configuration, an old cell recovered beside its successor, ids that it passed over, a formulary line long before its cabinet line, empty logs taken for another deployment's, and rebuilt overrides and longer orders. **Each is a trap for any fix of R1 that reads the action logs.** |
| Backups | The backup's age stood still, and once it lacked an order of 2 s before. |
| Cancellations and doses of longer orders | A dose filed under the wrong id, a body that contradicted its URL, another patient's or sender's cancellation, a second RGV that passed for a resend, and a cancellation counted as a failure. |
| Declarations, `unidose check` and the default cabinet | Unsafe proposals, declared segments and texts that were not screened, a dose with no unit and no quantity, a hidden RXE-42, and a default cabinet that served another ward. |
| REST systems | An unused table of `values`, and `settle` claimed for a lookup that bars nothing. |
| Keyed calls, and ids with `~` or `@` | `reconcile` ordered them wrongly, and a garbled reply was not traced to them. The patterns here match every id that this tree makes. |
| Paged FHIR search | It showed a later dose without an earlier one. The search here answers up to one position, as the read of doses does. |
| The list of waiting orders | It hid an old bill that was in doubt. |
| `oncevet`, `App.Privileged` and `Plan.Version` | A function that was not vetted, and a plan that the doors ran as version 0. |
| The fixture of an old release | Its test waited for a state that could be passed. |

## No bug

Under a steady overload, the queue for admission grows again whenever one window empties it (`endInterval`), and so swings in length.
That is here too. It costs only waiting time, and breaks no promise.
