# One key names an order

## The problem

An HL7 site could list several fields for an order's id, and a FHIR request could have several identifiers. The first that was there became the id, and the cell kept the
others as aliases, so that a resend or a cancellation that had gained or lost a number still found its order. Whether two messages that shared a number were one order was then a guess,
since counters overlap and two doses share a prescription's number. Each fix added a condition. Six bugs were open: N864, N1014, N1302, N1303, N1306 and N1585.

## The options

| Option | Of 192 pairs of messages about one order | Why |
| --- | --- | --- |
| Claim every number, as before | 4 released two doses, and 16 a dose against a 200 | A claim needs a comparison, and a restore has only the id. |
| One key for each hospital | 0 and 0 | Chosen. A sender that lacks the key is refused at once, and is told which setting would serve it. |

The first row was measured on ecc3a521. The second is now `TestNoTwoSpellingsOfAnOrderReleaseTwoDosesOrOneThatWasCancelled`, under `PLAC` and under `FILL`.

What is left in the engine is package `identity`, which holds a cancellation against the one order that has its id, and that id's rivals.

## A change of key

The HL7 door used to read a message by each former key, and go on under whichever name had a record. That was a second way to find an order. Now a former key can only refuse.

- An order is refused by its date, with no read. The refusal is final and says that the dose may have left. `cannot_tell` is AR elsewhere, but here no resend could ever
  succeed, so AR would block the sender's queue for a day.
- A cancellation's date may be its own and not its order's, so the date alone would accept it while the dose leaves. The door also reads the former id.
- A door that has just started knows no former key, and its file may have the cell's text. It would have placed a resend again. So the mark that a request carries now covers the former texts,
  and cancellations carry it too. That hole was there before.
- Format 12 knew an order by all its numbers. So across the conversion "both keys give one id" is not enough: `[X]` may come again as `[PLAC A, X]`, or the other way round. For the first the door
  reads the other numbers. For the second the engine reads the old entry of X. Both only refuse, and only orders from before the change plus `orders.ahead`. No new aliases are written.
- A cell from before library 1 kept no text. Its former key is taken to be the file's, with ORC-2 and ORC-3 as other numbers.

## Two doors, two keys

At first a hospital had to choose keys that agree, and nothing checked it. With ORC-3 at one door and `PLAC` at the other, one order left twice ([N2260](bugs/N2260-two-keys-two-doses.md)).

| Option | Why not |
| --- | --- |
| Refuse the file | A hospital that uses one door would have to set the other's key. So would an HL7 hospital under a vocabulary for `*`. |
| Let an unset key follow the other | The id would move with no word to its senders, and a lone identifier does not say which number it is. |
| Reject a patient's second dose of a drug that comes through the other door | It refuses the least. But a cancellation through the other door still misses, and a restore forgets the door. |
| Read the other number before placing | Two feeds of one order race, and a message may have only one number. |
| The door that still goes by the placer's number refuses | Chosen. It needs no state, and covers cancellations. Nobody has the filler's number by default, so that key shows which door is in use. |

A sender with one plain identifier was the reason not to refuse. `ONLY` now serves it. A system or `ONLY` does not say which number it is, so there the door can only check the identifiers' types against a site.
Where there is no site, a system is served as it is: to refuse HL7 for it would stop the usual case, in which the system is the placer's.

Two HL7 sites of one hospital had the same hole ([N2420](bugs/N2420-two-sites-two-doses.md)), and have the same rule. It took in an older one, by which a facility with no site yielded to the hospital's own.
A site that reads the hospital from the message may take any hospital's orders, so it yields in that way too. Otherwise one hub with ORC-3 would stop every hospital that has a site.

## Older readings

Each door could read a text as formats 7, 11 and 12 did, in eight branches. Now a record with no edition that agrees in patient, bin, quantity and date, and differs otherwise, gets `cannot_tell`.
An unchanged resend has its digest from format 11 on. Format 7 has none, and spelt the digest of the other numbers otherwise. Without that spelling its plainest resend went unanswered, so it stays.
A first draft did not compare the date, and so told an ordinary next dose `cannot_tell` for ever.

## A course (B106)

A dose names its course in ORC-8 or `basedOn`. The course's cancellation was kept under an id that no order would take, and got AA.

| Option | Why not |
| --- | --- |
| Refuse a cancellation whose id is some dose's parent | True, but the dose leaves, and one that comes later is missed. |
| Search the tasks in flight at each cancellation | Each is decoded, at an estimated 3 ms for 10,000. And a repeat can't tell that the dose which it caught has since left. |
| List the children in the parent's entry | Chosen. It costs a dose that names a course two lookups and a slot, and other orders nothing. |

The list keeps those in flight, and at 256 a new one gets 429. ORC-4 and `groupIdentifier` are no parents: a group often has its first order's number, and that order's cancellation must not stop the rest.
A dose that named its course by another number than the course's id was at first not stopped: see [N2020](bugs/N2020-course-by-another-name.md).

## An id with no order (B113), and an override (B112)

A cancellation now brings its date, and a free id is refused past the retention. Any other answer for a free id says that no order was found.
In HL7 that was first an ERR of severity `I`. The independent checker read it as a failure, as a sender may, so it is in MSA-3.

A rejected record never changes, so the override is sought by a read when such a record is shown again. A flag in the record was not taken: it would need the record filed again, and old records would lack it.
At first HL7 and FHIR answered such a resend with the override's AA or 200. The independent checker's `one-answer` rightly broke, six times in two runs: one order had two outcomes.
The answer is now still the rejection, and its text names the override and its dose.

## Tests that were replaced

No fault test or checker rule was. These tests of the doors were:

| Old | New |
| --- | --- |
| `TestAWithdrawalStopsItsDoseAndNoOtherInAnyInterleaving`: 200 seeds of 20 steps, under two fields | The same seeds, steps and four checks, under ORC-3, with messages that lack it. |
| The scripts of second numbers, at both doors and in the engine | `hl7/key_test.go` and `fhir/key_test.go`: at most one dose, and no success for a cancellation whose dose leaves. |
| A resend after a change of naming gets its record | It is refused, and no second dose leaves. |
| Seven rewordings that an earlier build read otherwise get the record | They get `cannot_tell`. |
