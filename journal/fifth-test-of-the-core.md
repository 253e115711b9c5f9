# A test of the core, with recorded loads, at a0470668

The finds and the recorded loads ran on the unchanged programs, as separate processes. Each find has a script, and holds with `--control`.

| Id | What happens | It takes | Runs |
| --- | --- | --- | --- |
| N3000 | A restarted replica diverges, stops and won't start again. With one replica down and a zone restarted, the cell halts. | An unlink while the cabinet is away, and a crash | 2 of 2; the halt 1 of 1 |
| N3001 | A redelivered dose leaves after the 202 of a stop or a discharge. | `rest` with `idempotency`, and a shim's short pause | 3 of 3 each |
| N3002 | A removal that is resent after the retention counts twice under its prescription, and the course ends early. | A late resend | 2 of 2 |

## Recorded loads

These use the earlier `stays` load and its checker, with new seeds. It sends orders, cancellations, overrides, prescriptions, holds, stops, movements, links, unlinks, discharges, resends and reads, to two cells.
The checker caught all 14 violations that were planted in the first record. In all there were 300,648 requests, 37,088 records and 63,475 outside actions.

| Scenario, seed | Faults | Requests | What broke, beside B191 |
| --- | --- | --- | --- |
| storm, 3001 | Kills, a whole cell's crash, pauses, cuts, lost and older disks, a spare, shims, systems, moves | 52,368 | A link's order, in 1 stay of 479 |
| snapshots, 3002 | Lost and older disks with a small log, crashes, hung systems | 43,212 | A link's order, 1 of 475 |
| bare, 3003 | No `settle`, unordered systems, lost replies, killed shims, a person's resolutions, moves | 39,552 | A link's order, 2 of 426 |
| minority, 3004 | A minority only: a kill, a cut, disks, a spare | 33,043 | Nothing |
| restore, 3005 | Two restores, crashes, moves | 49,541 | K28, 6 times |
| storm under `total`, 3006 | As the first | 19,579 | A link's order, 1 of 162 |
| outages, 3008 | Long outages, pauses, crashes, moves | 63,353 | A link's order, 3 of 436 |

Seven of those eight stays have a serial order once a link or unlink is put before something that was answered earlier, which is the sign of B134, B137 and B138. That is the checker's finding, and they were not each traced to one of those bugs.
The eighth, in `bare`, has none even so. Read by hand, it too turns on a link.

One more load (3007, 49,240 requests) had a retention of 30 s, a deadline of 4 s and many restarts. The checker can't judge expiry, so only this was checked: no replica stopped or diverged, and no call id was performed twice.
Three ids released two doses. Each second one was a different order, sent under an id that had expired.

## Promises

**Held**, as far as these records show:
- Calls and records: P1 to P3, P5 to P8, P10, P14 to P18, P23, P27. P12 in the run of minority faults.
- Limits and one serial order, but for links: P4, P9, P145 to P148.
- Cancellations, terms and stops, with no redelivery: P68, P69, P141 to P144, P156.
- Movements, the ledger and events: P158 to P163 but for K28, P166, P168 to P170.
- The doors' agreement with the record (P20, P21, P44), lists (P71, P88), the export (P90), and who placed and changed in the trail (part of P46).
- Restarts, moves, spares and restores: P31, P32, P34 with no N3000, P73, P118, P150, P198.

**Broke:**
- New: P22, P34 and P37 (N3000). P82, P144 and P156 (N3001). P140, P141 and P145 (N3002).
- Known: P171 (B191, in every run). P4, P140 and P153 (a link's order). P162 (K28).

**Not checked:** every promise that is not named above. In the core those are chiefly wrong clocks (P48, P62, P93, P94, P192), damaged and full disks and power cuts (P35, P97, P98, P186 to P188), slow links (P38, P76), expiry (P40, P91), upgrades (P58, P59, P74, P189 to P191), wrong resolutions (P30), and speed.
The kernel had no `netem`, and the machine's clock was shared, so links were not slowed and clocks were not stepped.

**Read:** the engine, the replica, the shims, the cell's time, confirmation, most of the store, and the pharmacy's rules.
As a search for more of N3000's kind, a patched build reloaded one replica's engine from its saved state after every entry. It did not diverge in 39,568 requests, nor in 60 seeds of the simulator. Neither met N3000, so that is weak evidence.

## Leads

Only read:
- A new link to a third id should leave the same stale list of followers as N3000.
- After a divergence of two against two, the fifth replica returns on a blank disk. Two may stop before it is trusted.
- An order behind a linked id's order fails as `deadline`, though the cause is the cabinet's absence (P11).
- `if_void` may say `sent_again` for an order that a link or an incident would now have rejected (P103).
- A falsely voided dose may count both as a `taken` and as an incident's extra dose.
- A false void, a link and late proof may make the rules reject a dose that has left (`rules_fault`).
- N3001, with a redelivery that waits for a socket or a token in place of a paused shim.
- Movements raise the cabinet's share of skipped calls in the forecast.
- A movement is refused as `unserved` where no cabinet instance serves, though it never calls one.
- Nobody has played hung or full disks amid handovers.
