# A test of the fixes of identity and cancellations at the doors

This is the report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

An independent model tested commit bfee5597 on cells of five replicas, as separate processes, with 3db4aa1d for comparison. It ran no load with random faults.

## Finds

Each showed at least twice, and passes with its trigger left out.

| Find | In 3db4aa1d? |
| --- | --- |
| N866. A cancellation that has gained a placer's number gets AA or 200, and the dose leaves. B10's aliases are read only for orders. | Yes |
| N864. The check of aliases refuses an honest new order for good: a next dose after a restore, or a held dose that is ordered again under a new id. | No |
| N865. After a change of naming, an order's new number may be an older order's id. Its resend is then taken, and its DC can get AA while its dose leaves. | It has no such command |
| N868. B9 stays if the two senders use different doors, and the cancellation names no patient. | Yes |
| N870. A FHIR cancellation whose assigner has the same reference and another display gets 422, and the dose leaves. | No |
| N872. A dose whose start and end are one moment is taken when it is resent at the other door, if FHIR gives them in `validityPeriod`. | No |
| N871. An HL7 message with an NW and an HD of one id dispenses. | No |

## What held

- **Resends of old orders.** 39 shapes of message, 26 of HL7 and 13 of FHIR, were placed on 3db4aa1d. Each was resent on the new build at library 0, at library 1, after a restore that had its record, and after one that rebuilt it. No dose left twice, and no unchanged resend's order was refused for good. Against rebuilt records, four shapes that the new build refuses got AR or 503.
- **Cancellations of old orders.** 38 of those shapes waited on 3db4aa1d, and were cancelled by their own messages. 35 were stopped at library 0, and 37 at library 1. The rest got true refusals, and their doses left, where 3db4aa1d stopped them. One is a posted cancellation with a lone filler's number. Two have a patient's second number with the type `mr`, at library 0 only. The entries of B10 and B14 state these costs.
- **B13, B14 and B15.** A request with its own id was cancelled. All 38 orders were read at the FHIR door and put back as `on-hold`, and none left. No vocabulary was set.
- **B10, B35 and B42.** The new build refused each as a new order, and knew the resend of each that 3db4aa1d had admitted.
- **B24.** 15 pairs of timings went through all three doors in all six orders. None was doubled, and ten pairs were always known. Five were taken, and 3db4aa1d knew them all. Three of those state different ends. One is the find above, and one has the same date alone as its end at both doors, with no `time_zone`.
- **B43.** One order with an end 8 s away waited through the upgrade and a replica's restart. It failed, and all five replicas went on serving.
- **B9 and B18.** Another HL7 application's bare number got `other_order`, and with the namespace it cancelled. After a change of naming, a resend and a DC found their order when no numbers overlapped.

## The changed tests

- XO, RL and `draft` in place of HD and `on-hold` are as strict, but for one row. "hold" in `TestAFlawAnywherePlacesNothing` showed that a refused hold keeps its message from placing orders. That is no longer so, and is the last find.
- AR for a bad token, and 405 for DELETE, are as strict.
- The DC with `p1^^^COUNTY` now cancels, as B14 means it to. The CA for another hospital that wants `forbidden` is as strict.
- The FHIR tests of pages and searches still want exact lists, and are as strict. The changed row for `whenhandedover` now sorts only completed dispenses.
- The outside checker's rule for a FHIR search is weaker, as B45 needs: it allows older doses, passes over entries with no quantity, and wants no prefix. So it would miss a later dose that is shown without an earlier, unfinished one that it did not yet know to be released.
- The changes to `contradictions_test.go` and `fhir_conformance_test.go` only add lines. They were judged from their descriptions, and loosen nothing.

## Not played, and leads

B12, B20, B25's refusal, B45, B46, B51 to B53, B55 and B8 were only read, and nothing is claimed of them. These leads are from reading:

- After a change of naming, `means` compares no time of a rebuilt record. A next dose with the same placer's number may be renamed to the first.
- With a change of naming, a restore and a remapped ward together, a resend may be placed anew.
- An order that loses its placer's number in a resend has no alias to be found by.
- The head counts once for each cancellation toward 64 KiB, so a message with far fewer than 512 may have none made.
- A hold of an id that has only a cancellation says that its dose will leave, which is false.
