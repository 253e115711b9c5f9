# A test of what a number names, and of the one reader

Real processes only. About 120 short exchanges went to both a0470668 and the new build, through JSON, HL7 and FHIR, and their answers were compared.
The finds are N3080 to N3097. Each showed on two successive builds or in two runs, and each control passes.

## What held

- **Numbers.** An order and a prescription under one number, for one patient and for two. Early stops of another patient, drug or namespace. Bars by removals. Late cancellations of a course. The two doors' twins.
- **Movements.** Returns by prescription, by order and by removal, in each order: no dose came off twice, and no credit was doubled. Another patient's removal did not count under the prescription.
- **Notices.** Joined frames, merges in several forms, times to the minute, and a FHIR read that is sent back as a hold, a resumption and a stop. FHIR's searches for dispenses, paged, across a link.
- **The upgrade.** 26 cases that a0470668 stored were resent, changed, dosed, returned or stopped after one clean stop. No movement counted twice.
- **Faults.** One run of 60 s with 16 wards, 508 stays and 1,547 releases, while up to two replicas were killed or paused every 5 s. Each stay had a namesake order, a stop that must not apply, and doses that raced one of six kinds of stop.
  No dose left after an acknowledged stop or twice, counts and bills added up, and every prescription read the same after all replicas were killed.

Not covered: partitions, restores, moves, a rolling upgrade, pharmacists' tokens, changes of key, sites' own `fields`, and the repeated hour.

## Leads

Seen, and not reported, since the contract allows them or is unclear:

- A DC that does not fit its prescription gets AA `no_order`, and no refusal, if it has ORC-8 or the hospital has no profile. With N3084's cause, that is an AA after which doses leave.
- A removal under an id that is merged only later no longer counts toward its prescription's `max_doses`.
- A late cancellation stops a course's later doses, and its AE says only that it is too late.
- A stop as `1^^1.2.3^ISO` or `1^cpoe` does not fit a prescription `1^CPOE`.
- A brief RL also drops PRN, so its doses may then come early (N3080's cause). An RL that a0470668 passed over sets its terms when it is resent after the upgrade, and can so undo an XO.
- A DC that repeats its order's ORC-15, after an XO has brought the start forward, gets AA `active`, and doses leave until then.

From the code alone:

- PV1-36 `21` is read as a death, and in the US billing codes it is a discharge to a court. It then stops other visits' prescriptions.
- FHIR suggests `partOf` for a newborn's Encounter, whose end is then no discharge.
