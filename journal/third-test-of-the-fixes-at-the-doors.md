# A test of the fixes to orders' identities, resends and cancellations

## What was run

Everything ran on real processes, one cell of five replicas at a time.

- 89 hand-written sequences at the HL7, FHIR and JSON doors, each on 0506c236, ba09b614 and 66f163e9. The first 53 ran on 107ce8a2 too. Answers and final records were compared.
- The five scripts that first showed N1300 to N1303. All pass on ba09b614.
- One roll from 6b4191c7 to ba09b614, then `upgrade`, a killed replica and an emptied disk, under 6,034 random messages with colliding numbers. 3,363 of those got no answer, all during the roll: the senders used one replica, and did not pause while it restarted.

## What was found

Each find has a script, showed at least twice, and passes with its trigger left out. All but 8 take only plain use. Causes are by reading.
`A|F` is ORC-2 and ORC-3, at a site whose `order_id` has both. Brackets hold FHIR identifiers.

| Find | What happens | New since 0506c236? |
| --- | --- | --- |
| 1 | Order `[B]`, and a next order `[PLAC A, ehr\|B]`. A cancellation of `ehr\|B` gets 200 and stops A. **B's dose leaves.** If it has no subject, A may be another patient's. | Yes, by N1302 |
| 10 | Orders `B\|B` and `A\|B`. DC `\|B` gets AA and stops only A. **B's dose leaves.** | Yes, by N1302 |
| 9 | THEATRE's DC of its own filler's number also stops CPOE's order with that number and patient. PHARM's DC `C\|G` gets AA and stops the order `\|G`. **C's dose leaves.** | Yes, by N1301 |
| 2 | A lone `[FILL B]` gets 200 and stops the order whose id is B. Its own order can leave. | Yes, by N1303 |
| 3 | An early put to `?identifier=ehr\|B` stops the order whose filler's number is B, or gets 409 for it. | Yes, by N1303 |
| 4 | Cancelling a rejected order stops the other drug that replaced it, if that carries its id. | Yes, by N968 |
| 5 | A dose is cancelled at one ward, and ordered at another under a new id, with the old number and date. It is refused as taken. | Yes, by N1300 |
| 8 | A cell of 0506c236 that is rolled to the new build forgets its orders' other numbers. **A resend is dispensed again**, and a DC of a dose that has left gets AA. | Yes, by 665307bd |
| 6 | At FHIR, a cancellation of a held order gets 200 and misses its successor, if it has only a bare id in its URL, or a placer's number and no subject. | No. N968's kind |
| 7 | A cancellation with the order's FILL identifier and a number of its sender's own gets 200, and the dose leaves. So does a put to that identifier with the wrong patient, which should be refused. | No. N1301's and N1303's kind |

Finds 4, 5, 6 and the first half of 9 are arguable, since the new wording of the manual allows them. Find 8 matters only if somebody runs 0506c236.

Smaller points, with no script:

- hl7.md says that `other_order` cancels nothing. One that N1301 refuses is kept, and stops a later order.
- Since 9daf91ad, a sender whose order was refused as taken can stop another door's order for that patient, with a cancellation that names no patient. That is documented, but gives back a part of N868.

## After 65f1f1aa

All 89 sequences ran again. The scripts of finds 1 to 5, 9 and 10 pass. **Finds 6, 7 and 8 still show. The first scripts of N1302 and N1303 fail again**, as on 0506c236.
Another sender's honest early DC of the same filler's number and patient now gets `other_order`, yet stops its order.

## What held before that

- The plain cases of N968, N969, N974 and N1300 to N1303.
- Early cancellations that gain a number, overrides stopped by a second number, and resends of a successor.
- In the roll from 6b4191c7, no replica diverged or stopped, and none of 409 doses left twice under one id. One cancellation got 200 though a dose left under its id. That order was another patient's, and the cancellation also named an order of its own patient.

## Not checked

N1014, N219 and N223, for which no fix had landed. Restores, moves, expiry, calls in doubt, and messages with several orders. The one case for N1304 passes on 0506c236 too, so it shows nothing.

## Leads

These behave as on 0506c236.

- A renumbered resend is dispensed again if its namespace shares no part with the first: `F^RX` and then `F^^1.2.3^ISO`, or FHIR's `urn:rx`.
- N1302 still stops the wrong order if MSH-3 is empty, or if the DC comes between the two orders.
- PHARM's early DC `|F` with no patient gets AA, and CPOE's `A|F` then leaves.
- `[PLAC ehr|B, FILL rx|B]` can't be cancelled by its FILL identifier.
