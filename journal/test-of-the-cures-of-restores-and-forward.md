# Test of restores, retire and the outbound fixes

Real processes only. The first runs were of 3b409030 with 861fec57 merged. N3240 to N3248 all show on dba47425, and each control holds.

## Finds
| Id | What | Against a0470668 |
| --- | --- | --- |
| N3241 | `forward` sticks for good at an empty 201 or 204 that is labelled HTML | regression |
| N3244 | `retire` never ends with an admin's token | regression |
| N3245 | `unfence --without` needs that instance's mapping | regression |
| N3247 | An expired course's doses count toward another patient's | regression |
| N3243 | Whole logs are refused after a repeated lookup | new refusal |
| N3240, N3242, N3248 | Old doses are not recounted: a reused id, a move, an extended course | left by N3042's fix |
| N3246 | A linked id is shown without `reading` | left by B222's fix |

a0470668 was run for N3241, N3244, N3245, N3247 and N3248. What the others say of it rests on N3042 and B222.

## Held
- K3: lost doses count for `max_doses` and `too_soon`, with 64-letter ids, for a prescription that the backup lacks, and after a move.
- K28 and N2815: of 150 lost removals, the one that was resent after a move was not billed again, and its return was credited. An honest `--lost-at` was taken.
- N3042: overrides, removals and returns of old doses; a move into the lost cell; an interrupted `unfence`; a second restore; a retired cell's own hospital.
- B218, K8, N3041: export and patients' trails before and after `retire` with a replica down. Reads of events lose their order ids, as the journal admits. A revoked token read nothing at eleven routes.
- N2834: waiting movements hold up no deferred bill, survive `retire`, and call once when the mapping is mended.
- One run of 606 orders and 257 movements with outages, a crash of all five, `retire`, and a restore of the heir. Nothing was performed twice, every order was exported, and `forward` told of 417 doses once each. The old checker objected to movements' lines and incidents, the retired cell's export, and one override of a rejection that is now `unknown`. I took those for its own gaps, from the first case of each.

## No verdict
N3064's script with `--all` twice met my time limit, on a starved machine. No replica had failed to start by then.

## Only read
K6, K2, B196, N981, N3024, B197, B198, B192, N3020, N3021, N3025, N3043, N2080, B147, B184 to B188.

## Leads
- A rebuilt old dose takes its id again for a retention, so a new order under it gets 422. Seen once.
- With no backup, a replay rebuilds every prescribed dose in the logs, up to a year's. Its time and memory were not measured.
- An honest `--lost-at` may be refused if another cell later made a moved bill, which keeps the lost cell's id.
- A receiver that always refuses a rejection now holds back that order's released override for good.
- A rebuilt order has no namespace, so its repeated event may overwrite a FHIR dispense with less.
- A lone optional field in a mapping's list is sent as `null`.
