# Clients and connectors of 36f677ca

Seven finds, each with a script and a passing control. None doubles a dose or loses confirmed data. Two let a cancelled dose leave, four refuse what 3db4aa1d served, and one is in the test kit.

## Found, worst first

| No. | Takes | What happens |
| --- | --- | --- |
| 6 | plain | An order is rejected as `out_of_stock`, and placed anew at another cabinet with its old id as a second number. A cancellation by that number gets AA or 200, and the dose leaves. orders.md says that it is stopped, and it is if the first order failed. |
| 1 | plain | A REST controller over TLS with one to three workers, as many `sockets`, and no ids, gets about one call a second for each socket. 32 of 80 orders failed with no fault. The shim shakes hands anew before it frees the spent socket. 6b4191c7 has it too. |
| 3 | plain | A REST vendor that repeats the call's id in lower case has its true responses taken for another call's. Of 80 orders, 25 stayed in doubt and 14 failed. New in this build. |
| 2 | plain | A success with one warning object under `error`, with a `severity`, is in doubt, against rest.md. So is such a bill over `lines` and `http`. New in this build. |
| 5 | plain | A FHIR cancellation that has only its order's own `subject.reference` gets 422 as another patient's, where the hospital goes by an MRN. The dose leaves. All three releases refuse it. |
| 7 | plain | The minutely renewal of an OAuth token with no `expires_in` puts calls in doubt, if the provider ends the older token and 401 is not under `not_performed`. The changelog gives no step. |
| 4 | mistake | `oncetest` passes a global that `init` fills by `json.Unmarshal` or by a method, and a clock behind an interface. |

## What was run, and held

- **Doors.** 2,500 generated cases of an order with resends and cancellations, across JSON, FHIR and HL7, three kinds of site, and either order of arrival. They ran on 3db4aa1d, on this build, and across a roll with and without `upgrade`. The differences from 3db4aa1d were the documented ones, or N1303. I read the two-step cases on this build in which a dose was doubled or a cancellation missed: their messages shared no number. Longer cases were only compared with 3db4aa1d.
- **Moves and searches.** Ten checks of second numbers, holds and early cancellations gave the same answers before and after three moves. 24 FHIR walks, paged and sorted, matched the JSON list.
- **The Go client.** Three runs, with 67,280 orders by `Place` and feeds, plus cancellations, overrides and lists. They met 95 kills, pauses and restarts of replicas or shims, with stand-ins on `lines`, `http` and `mllp`. No order had two doses, no answer contradicted the cabinet's log, and each fed order ended once. Odd ids got clear refusals.
- **REST under faults.** 2,400 orders and 400 cancellations, with OAuth, lookups, redeliveries, killed shims, and 191 bad or lost responses of 12 kinds. Nothing was performed twice, and every `ref` was the vendor's. One cancelled call stayed in doubt, rightly.
- **REST servers' habits.** 22 kinds on both builds: limits on connections, resets, 408s, `Connection: close`, doubled responses and recurring ids. All but those of finds 1 to 3 were served.
- **`lines`, `http` and `mllp`.** 15 habits each, 120 orders a run. No call was performed twice, and only find 2 stayed unfinished.
- **Access.** Four roles and ten JWTs against 27 operations, on both builds. A client certificate worked at the HL7 door. Tokens were revoked or expired while requests waited, and no admitted request got 401.
- **The console,** in a browser: cancelling, resolving both ways, a changed total in the override dialog, a double override, lists and refusals. All was true, with no script error.

## Not checked

Keys fetched from an issuer's URL and their rotation. Expiry of certificates. A real gateway before a vendor. A change of a site's naming. Retention. The Go client across several cells. `try`. The console's incidents, and its banners in an outage.

## Leads, from reading only

- Package `client`'s `Doubt` has neither `Redeliveries` nor `Instance`, so its user can't void a redelivered call without the generic client.
- The console redraws a doubt only if its text changes, so its button may keep an old count of redeliveries. A void would then be refused until the page is opened again.
- A cancellation of a failed order also stops a true next dose that bears its id as a second number, whatever its date.
- A name's entry is filed at admission, so it may expire before the record of an order that stayed long in doubt.
- Any word with five colons, such as a MAC address or an ARN, can pass for another call's id, as in find 3.
