# Independent test of the core at 0506c236

## Found

Each repeated on the released program, as separate processes, and passed its control.

1. **A dose leaves twice, with no incident (P1, P2, P24).** A controller releases the first dose sent to its address and falls silent, or dies with its shim. A blank spare takes the address, and its void is believed with no quiz. `hasUnknownRecipient` needs a restart that the shim saw. Editing a long-serving controller's address reopens the gap. The documents say that this doubt waits for a person. It is B4's kind.
2. **A bill or register entry is made twice (P1, P2).** If that system has answered nothing yet, a blank spare's void is believed even when the restart was seen. The code chooses this, and the known issues omit it.
3. **An honest REST response that names an earlier call is taken for a copy (P11, P30, P81).** With no fault, a 409 raised a false `performed_twice`, a listed 429 left a doubt, and a cached formulary reply failed an order. It must come on the earlier call's socket, so it is rare with many sockets.
4. **`if_void` says `sent_again`, and the void fails the order at once (P103).** It ignores a `Retry-After` that outlasts the deadline. The harm is low.
5. **One hospital's outage gets another 429 for about 27 s (P41, P78).** Its 500 waiting orders get formulary replies of 60 KB after admission. Room is counted in bytes, but shared by places.

## What ran

- 32 judged runs of `outsider`, seed 90917, with 335,349 orders: 25 held and 7 broke a rule. None broke a rule on repeated calls, durability or serial order. `new-version` gave no verdict, on a JSON error in the harness. Several other scenarios were stopped for time.
- Three runs with all four systems behind a new, unreliable REST mock: 2,619 orders, 9,962 client requests and 8,331 vendor requests. They had two cells, standby shims, moves, cancellations and overrides, and 88 kills, stops, pauses, cuts and disk losses. One mixed this build with 6b4191c7. The existing serial checker and new rules for redeliveries and `Retry-After` all held.
- The payments example, with a new checker: 548 payments and 14 faults. All held.
- About 90 scripted checks of bad replies, incidents, secrets, keys, time, overload, the tutorial, and a restore across a move. Two failed at first and passed when redone: a vouch that still had its marker, and one answer of a fenced cell that was not 503 and was not kept.
- 12 cases of fixed bugs. All held.

## The seven broken runs

The machine's load was mostly 200 to 500 on 32 cores, so rules about time are weak evidence.

- `tokens`, `backup` and `most-clocks` failed orders, and the first two left some unfinished. All three held when played again with the same seed.
- `settings`, `unfence-short-logs` and `lone-voids` had 21 to 29 orders that "never ended". One was read in each. It had only refusals or no answer, and its client had stopped sending it. They were not played again.
- `format-7` lacked one answered read in the trail. That is unexplained.

## Leads

- That missing read. The old build may have served it.
- A FHIR resend of an order with an incident warns in its text, but has no `Unidose-Incidents`. Its `MedicationRequest` reads `cancelled`, with no sign in the body that a dose left (P104).
- Find 1 may also follow a recovery on blank disks, or a move to a new cell.
- A killed `reconcile --guided` held an order for 12 s, where 10 is promised. Load may explain that.

## Promises

"Checked" means that a record was held to the promise's main claims.

| Promises | Status | Note |
| --- | --- | --- |
| P1, P2, P24 | checked | Broken: finds 1 and 2 |
| P11, P30 | checked | Broken: find 3 |
| P41, P78 | checked | Broken: find 5 |
| P3–P10, P12–P21, P25, P26, P28, P29, P31–P34, P36, P44, P45, P49, P53–P55, P65, P68, P69, P71, P75 | checked | Held, but see the broken runs for P34 |
| P22, P23, P46, P48, P73 | checked | See the broken runs |
| P27 | checked in part | Not the limit itself |
| P35, P97 | checked in part | Outvoting and archive damage |
| P37, P74, P108 | checked in part | Mixed builds and SIGTERM; no raise |
| P38 | checked in part | Slow disks |
| P40, P91 | checked in part | Short retention; not bytes on disk |
| P42 | checked in part | `load` only |
| P43, P47, P50, P51, P57, P58, P72, P80 | checked in part | As far as `outsider` goes |
| P52, P66, P116 | checked in part | Payments' record; no faulty rules or test kit |
| P60 | checked in part | Empty, cut and torn logs; no other shim |
| P61 | checked in part | Not epochs, or the flag |
| P62, P93 | checked in part | Steps, `admitted_at`, a 30 s stop |
| P63 | checked in part | No issuer |
| P64 | checked in part | Acts and a damaged file; no full list |
| P67 | checked in part | Open routes and traces; no demo |
| P70, P85–P88 | checked in part | Not at every door, or near expiry |
| P77, P79 | checked in part | Routing and reassignment |
| P81 | checked in part | Broken: find 3. Not escaping |
| P82 | checked in part | Bytes, key, once and deadline only |
| P83 | checked in part | Repeats, and one timed failure |
| P84 | checked in part | Not bundles |
| P89, P105 | checked in part | Mostly JSON |
| P90, P92, P106 | checked in part | Through faults and moves |
| P94 | checked in part | Healthy cell, and halts ending |
| P96 | checked in part | Not damaged records |
| P99 | checked in part | Not incidents, or an old cell |
| P100 | checked in part | Whole cell, and a killed restore |
| P101, P102 | checked in part | One end of a move restored |
| P103 | checked in part | Broken: find 4 |
| P104 | checked in part | See the leads. Not the halt |
| P107 | checked in part | The counter |
| P109 | checked in part | Both formats convert; see the leads |
| P110 | checked in part | Burst, flood, idle connections |
| P114 | checked in part | Not ACKs |
| P115 | checked in part | No node's expiry, or wiped node |
| P117 | checked in part | Tutorial. Builds here carry no commit |
| P39, P111 | not checked | The machine was too busy |
| P56, P59, P76, P95, P112, P113 | not checked | No time |
| P98 | checked in part | One failed sync |
