# Doors that are allow-lists

**The problem.** The HL7 door read six values out of a message and ignored the rest. Of 94 public sample messages, 22 released a
dose, and 20 of those were misread: 700 units of insulin became 700 items, and a week's course left the cabinet at once. The FHIR
door refused a list of dangerous elements, and `dosageInstruction` was not on it. The JSON door ignored unknown members. Our
wrong guess was that a field which we do not read can do no harm.

**The decision.** Each door has a table of every field, and refuses whatever the table lacks. The documents are generated from
those tables. What HL7 and FHIR have in common is judged once, in `pharmacy/intake`.

| question | chosen | passed over, and why |
| --- | --- | --- |
| What of a dose that is due later? | Refuse it, and let the sender send it when it is due. | Holding it needs a way to cancel and change held orders, or a discontinued drug would still be released. |
| Whose clock says that it is due? | The order carries its period to admission, which uses the cell's agreed time and answers resends first. | The door's clock. One fast replica would release tomorrow's dose, and a resend after the end would be refused though its dose had left. |
| A start equal to the end? | The period lasts 5 minutes. | Taken literally, it has expired before the message arrives. |
| A start with no time zone? | Refused if it is later than MSH-7, which is in the same unknown zone. | Reading it as UTC releases a dose five hours early in New York. Always refusing it would stop every sender that has not been configured. |
| Is the namespace part of the id? | No. It is kept beside the id, and a second one is refused as taken. | An id of `7^EPIC` would make the same order through JSON a second dose. |
| What is a resend? | Through the same door, everything that identifies the dose must be equal. Through another door, it must only not be contradicted. | Treating a missing value as a match everywhere: a first dose with no start time and a second with one would look the same. |
| Milligrams to tablets? | Only by the site's table, in exact fractions. | The message's own strength may not be that of the bin. It is used only to refuse. |
| Free text? | A list of whole harmless texts, which a site can extend or switch off. | Ignoring it releases "hold if systolic under 100". Refusing all of it stops "take with food". A list of dangerous words is never complete. A list of harmless words fails too: "do not crush" and "give" allow "do not give". So does joining harmless phrases, which we did at first: see below. |
| Which of a patient's identifiers? | The only one of the hospital's type and authority. | The first. Reordering the list started a new daily limit. |
| NDCs? | Padded to 11 digits. Ten bare digits are refused. | Ten digits can be padded in three ways, which are three drugs. |
| FHIR's plain extensions? | Harmless on the resource itself, as FHIR requires of them, and refused inside a dosage or a timing. | Refusing all of them would stop most vendors' requests. |

**The price.** A site whose instructions name the drug or the reason must list those phrases, or attest that its text can be
ignored. "Dose" no longer counts as a unit, since one dose may be two tablets. The same order through HL7 and FHIR, with a
namespace at each, is refused the second time, because we do not know that `EPIC` and `urn:oid:1.2.3` are one system.

A record never changes, so an order that came through JSON has no namespace for good. Two HL7 senders could at first both pass for its
resend. [The cell now remembers the first](bugs/A13-two-senders-one-resend.md).

## One rule for the parts of a field

**The problem.** Of 63 further probes, 19 were misread. The tables listed fields, but each reader took the components that it expected and
passed over the rest. A unit's name was refused only if we knew it to contradict the code, so a word that we did not know agreed.

**The decision.** `intake.Draft.Understand` refuses any text that is not known. Each honoured field has a shape, which lists the parts that
are read and those that are harmless. In HL7 a field is one unrepeated value unless its rule says more. A coded value gives all its wordings to
one test. Every such refusal goes through that one function with the field's name and the text, so a site's own harmless values can be added there.

A property test at each door adds `Q6H` to each part of an accepted message. It keeps its own list of harmless parts.

| Door | Additions that were wrongly passed over before | After |
| --- | --- | --- |
| HL7 | 4,461 | 0 |
| FHIR | 113 | 0 |

| question | chosen | passed over, and why |
| --- | --- | --- |
| An amount in a text? | A listed text may have a place for one, which is checked as a dose. | Listing each number: "Take 2 tablets now" would pass beside a quantity of 30. |
| A site's zone against MSH-7's offset? | Refused, if MSH-7's offset is not the site's and they give different moments. | Letting MSH-7 win, as HL7 says. An interface engine may write MSH-7 in UTC and leave the other times local. |
| An end with no zone, before MSH-7? | The order is marked as only a resend, and admission refuses it as expired. | Refusing it at the door. A resend with a fresh MSH-7 would be told AE for a dose that had left. |
| A drug's name? | Harmless. | We have no table of names. A sender that writes "as needed" only there is still misread. |

**The price.** A dose in mg now needs a strength, in the message or in the site's table. A site must list its own names and second codes for
units and frequencies, and its indications.
