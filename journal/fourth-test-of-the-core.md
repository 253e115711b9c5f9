# The core of 36f677ca under load and faults

No dose was doubled or lost, and no answer was wrong. Four bugs let one part's trouble fail or refuse orders that have nothing to do with it.

## What was run

- **18 recorded runs** of 80 to 130 s had 420,683 orders, 836,842 client requests and 512 faults. Traffic was skewed and bursty, with resends, cancellations, overrides, lists, HL7 and the Go client. Three runs had two cells, with 133 completed moves.
- Replicas were killed, paused, cut off one way or both, wiped, rolled back and rebooted. Syncs were slowed or failed, and monotonic clocks were shifted. 242 files were damaged, often on all five disks at once.
- Vendors' messages were dropped, doubled, delayed and cut short. Three runs had zones 30 to 60 ms apart. Four sent clients to the leader, which lets it keep a follower in reserve if its peers are near.
- The checker is an earlier one with ten more rules. It noticed all 11 planted violations.
- Scripts made about 260 single checks of limits, doors, fences, changed rules, bad replies, an upgrade, new addresses and a restore.
- Two loads of 3,000 orders a second, and one of 1,100, ran over 140 cabinet instances with one cut off.

Two of the 18 runs used a patched build, to step wall clocks and to scrub every few seconds. They showed nothing, and prove less. Segments were sealed by expiry, never by reaching a million items.

## What was found

Each repeats on the unchanged programs, and its control passes. All come from a system that drops some calls and answers others.

1. **One cabinet's jammed drawers fail every hospital's controlled doses** (P78, P37). After a clean restart of the register's shim, 9 and 41 of another hospital's 41 orders failed. A probe yields only if its whole cabinet instance is silent. A hung instance with a long `timing.call` does the same. This is B58 and B59 with other inputs.
2. **Such a cabinet's doubts get other hospitals 429** (P78), for 4 and 30 of 600 orders. They count in the shared register's queue, because their instance is not out of reach. This is B83 with another input, and is mild.
3. **One ward's dead cabinet holds up the hospital's other wards for 30 s, and fails some of their orders** (P26). No node is touched. On probation the one place passes only to another hospital, so each older call of the dead ward takes it for 3 s.
4. **Two calls that a register drops stop all controlled doses for about 170 s** (P26). The register has `settle`, answers it at once, and would serve everyone else. Yet 69 orders failed, since the probe keeps its turn for 16 voids. The guarantees mention that number, but the known issues lack this.

## Runs that broke a rule

- In two runs the Go client returned 96 errors that say an order's fate is unknown. That is documented for a refusal after an unanswered attempt, so the rule was corrected.
- At 3,000 a second, healthy hospitals got 429 in both loads. Where the cause was recorded it was `overload`, and began as the cut instance returned. The machine's load average was 140 to 200 on 32 cores. At 1,100 a second, with about as many orders at the cut instance, there was none. Starvation (W16) is likely, but not proved.
- An HL7 refusal, a check of `acts` and one failed control were mistakes in the scripts.

## What held

Mending held throughout: no disk was set aside, and no node exited unasked. Minority faults failed no order, with or without `settle`, and neither did seven losses of the leader's distant zone. Standbys took over from shims that were cut off from their vendor or from three replicas. At 3,000 a second with 20 s of retention, a replica levelled off at 160 MiB of memory and about 80 MiB of disk.

## The promises

| Promises | Status | Note |
| --- | --- | --- |
| P1–P8, P10, P12, P14–P16, P23, P34, P36, P57 | checked | P57 only as to ids and layout. |
| P9, P68, P69, P71, P85–P88, P90 | checked | Serial replay, and all answers against each other. |
| P17, P19, P25, P28, P53, P54, P56, P95 | checked | Scripts. P28 once, P54 three times. |
| P76, P112, P113 | checked | All five replicas changed address under one client. P113 lacks rebuilt records. |
| P26, P78 | checked, **broken** | Finds 1 to 4. Whole outages of one instance held. |
| P11, P24, P37 | partly checked, **broken** | Finds 1, 3 and 4. Failures under lossy vendors were not each matched to a fault. |
| P39 | partly checked | 3,000 a second for 90 s. |
| P111 | partly checked, no verdict | At a load average of 280, the added p99 was 773 ms, and a lost zone cost 352 ms. 24,000 a second was not tried. |
| P59 | partly checked | A changed request was refused, after a clean stop and a crash. No divergence or partial value. |
| P13, P18, P20, P22, P27, P31, P32, P35, P38, P40, P41, P70, P77, P79, P91–P93, P97, P98, P106, P107 | partly checked | Rules over the records. P93 with at most two wrong clocks. |
| P21, P29, P30, P33, P42, P44–P46, P49–P51, P58, P60, P64, P67, P72–P75, P89, P96, P99, P101–P105, P108, P114 | partly checked | One or a few cases each. |
| P43, P48 | partly checked | P43 by a few refusals. P48 with two clocks, on the patched build. |
| P47, P52, P55, P61–P63, P65, P66, P80–P84, P94, P100, P109, P110, P115–P117 | not checked | Keys, REST, other applications, most clocks wrong, old formats and the manual. |

## Leads

- Repeat the return of one instance at 3,000 a second on a quiet machine, and P111 too.
- Find 3 should also show at a formulary without `settle` that drops one drug's calls.
- Find 1 should also show with bad replies for only some calls, since any good reply clears the count.
- A purge holds a lock during its whole compaction, and installing a snapshot needs that lock. On a large state or a slow disk that may stall a follower.
- The simulator may need a vendor that drops calls by drug, cabinet or hospital, under light traffic.
