# An independent test of the serial order, waiting movements, and format 14

Builds of the branch from 4af3e010 on, as they were merged. The machine was heavily loaded throughout.

## Finds

| Id | What | In a0470668 |
| --- | --- | --- |
| **N3064** | A checkpoint taken just after the register fails, with two movements waiting, can't be loaded. Crashed replicas never start. If all five crash, the cell is down. | no |
| N3060 | A restore across the upgrade repeats releases' events under new ids. | no |
| N3063 | A patient's 256th outpatient visit stops the prescriptions of other visits. | no such flag |
| N3062 | A movement that is pending in the backup asks the formulary twice, and its final record changes. | yes |
| N3061 | After a restore, a resent cancelled order has a second event. | no |

## What held

**A ward's load on two cells,** with the earlier model brought up to dated unlinks, `visit`, `died` and `outpatient`, and in part to the new rule for numbers. Violations were not planted again after those changes.
Seven runs had about 1,200 stays and 14,000 records. They covered `lanes` and `total`, crashes of two and of five, pauses, lost and rolled-back disks, snapshots, lost replies, systems with neither ability, moves, and two restores.
No replica diverged, and nothing was released, billed or entered twice. No link, unlink, discharge or read was out of the serial order.

The checker's other complaints:

- In the first run, the checker had wrong rules for outpatient discharges and an emptied prescription, and the load sent some terms that ended before their start.
- In later builds: the model lacks returns that name only a prescription, and counts a removal under a prescription that it doesn't fit. It also takes refused FHIR terms for stored. Most of those complaints were read, and are the model's, but for one return that looks like what 85a0f050 has since mended.
- A forwarded removal had quantity 0, as is known. That was gone in later builds.
- After a restore, a return of a resent removal raised `unknown_price` (K28, W37).

**The conversion,** with waiting orders, links, unlinks and movements of a0470668, and one to three systems away: four clean stops, each followed by a crash of two, and six backups that were restored, in both orderings.
All finished with exactly their calls, but for N3062. Events that a0470668 had told kept their ids. A fifth stop, with hung systems that can't settle, left its calls in doubt, and those were not settled.
Three runs of the whole ward across an upgrade gave no verdict, apparently since the driver and its relays were starved.

**A register that hangs or is away,** with movements waiting: under `lanes` an uncontrolled order was served meanwhile, and in every mode all calls were made once it was back.

## Leads

- The rest of facts' probes can end between two ticks, and only a tick wakes them: see N3064. Twelve crashes and eight clean stops at a failing formulary did not show it.
- After a restore of format 13, `PlainEventsThroughMs` is set at the first event, and not at `unfence`. So the first orders may get plain ids, and repeat an expired one's. If the hospital then moves, a resent movement gets a new id.
- Format 13 kept only the latest discharge in a standing, so an earlier visit's may miss terms that name it and start later.
- A movement whose formulary call is in doubt counts among the doubts that bar its hospital's move, though it "holds up nothing".
- Not tried: network cuts, retention and expiry, `unfence --without`, a mapping that lacks `{kind}`, visits through HL7 and FHIR, and a full `max_deferred`.
