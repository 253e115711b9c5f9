# A test of the operator's tools, at a0470668

All of it ran on real processes of the unchanged build, on one machine, at light load.

## Finds

| Id | What happens | It takes |
| --- | --- | --- |
| N3040 | `grow`, `retire` and `readdress` drop an issuer's `max_life`. Overlong JWTs then work, or good ones get 401. | Plain use, and a later restart |
| N3044 | `move` and `balance` cut off a hospital that sends HL7, while `status` exits with 0. | Plain use |
| N3041 | A revoked token goes on exporting a retired cell's records, and `token revoke` exits with 0. | The runbook |
| N3043 | `forward` never delivers again after the authority is replaced, and never exits. | The runbook |
| N3042 | A recovery on empty disks forgets a course's doses from before the retention. A dose leaves too soon, or past `max_doses`. | No usable backup |

## What held

**Twins.** Eight senders sent the same orders, overrides, cancellations, prescriptions, movements, links, discharges and resends to two deployments. One was left alone, and the operator worked on the other.
Every answer was compared, but for positions, times and references, and for what a restore is said to forget. So were later reads, events, the ledger, lists, exports, incidents, the systems' logs, and some trails.
`reconcile` was run at each comparison. There were thirteen runs of 140 to 1,800 steps. The results of two were spoiled by a fault of the harness, which was mended. The others covered:

- moves, killed and undone moves, moves while two replicas of each cell were killed, `grow`, `retire`, spares that took names, and a new authority;
- backups and losses under load, with moves and deferred bills in the lost time, two cells lost at once, and `unfence --without` with its later run;
- incidents that count a dose under a prescription, and were then moved and restored;
- systems with no `settle`, killed shims, and `reconcile --void-absent`;
- conversions from formats 7, 11 and 12, followed by moves, `retire` and restores, one of them from a backup of format 12.

They met B188, and nothing new. `balance` ran once there, and found no move to make.

**Expiry.** With a retention of 16 s, through moves, `--shorten-retention`, `grow` and `retire`: no event or exported order was skipped, no cursor got 410, no call was repeated, and `reconcile` raised nothing.
Tallies, stops, links and discharges outlived their records. A movement that is resent after the retention is exported again.

**Single checks.** The trail had every read of twelve kinds that showed the patient, through a move, a move back and a restore. `revoke` does not count idle spares as replicas. `forward` follows `grow` and `retire`.
`up` outlives a retired cell's replicas. Vocabularies and HL7 sites survive a rewrite of the file.

## Leads that were not played

- `retire` leaves the retired machines' current keys valid, and `keys` can no longer replace them. `revoke run b1` still reports success (seen). Whether any node hears such a key was not tried.
- `grow` after the last cell is retired gives the new cell that one's ports, while it may still run.
- `forward` after `revoke`, and after a restore to new addresses. It reads its folder only once (N3043).
- With regions, `reconcile --void-absent` drops a doubt whose id names a retired cell, since `retire` takes that out of `cells`.
- The keys' timer goes on copying to a retired cell's hosts, whose bundles stay, and so fails each day.
- The lost time that `unfence` names asks for no cancelled courses to be sent again, though their later doses are not refused.
- K58: cells with different windows, and `balance` between them.
- `systems --apply` and `settings --apply` under load, restores with a short retention or `total`, backups over an hour old, S3, real bundles on several hosts, Kubernetes, and HL7 or FHIR in the twins.
