# Resends: the same order, another, or can't tell

A door reads a message by today's settings and today's rules, and its record was made by yesterday's. A digest of the text bridges that. Three kinds of record have none from this door: one that
a restore rebuilt, one from another door, and one from a disk of format 7. For those, AE or 422 told a sender that a dose had not left when it had ([N16](bugs/N16-refusal-hides-a-record.md),
[N320](bugs/N320-resend-from-a-disk-of-format-7.md)).

## The rule

A draft now keeps its problems in three kinds. A *flaw*, such as a cancellation, is final. A problem that stops only a new order leaves the message comparable. A *gap* is a name that only the settings could
explain, and it says which part of the order it hides. When the cell answers `taken` to a message with no flaw, the door reads the sendings that hold the id. If none has a digest from this door, and all that
the gaps don't hide agrees, the answer is AR or 503.

| Option | Why not |
| --- | --- |
| AA where all else agrees | A guess. It gave a false AA for another ward ([N110](bugs/N110-unlisted-ward-passes-for-a-resend.md)). |
| AR for any refusal whose id has a record | Cancellations got AR for good, and would stop a sender's queue. |
| Wildcards in the request, judged by the cell | The cell remembers the first match through each door, so a probe would become the record's own resend. It also adds fields to what is stored. |
| A read after `taken` (chosen) | It costs one read, only after `taken`. Nothing new is stored or replicated. |

ORC-1 and ORC-5 are no gaps, though a site lists their values. A feed sends many messages about one order with other controls and statuses, and to list those would be wrong, so each would get AR for good.
If a site drops one that it did use, the resend still gets AE with the warning. A ward or a code that is listed with a new meaning gets `taken`: nothing shows that it ever had another.

An unlisted phrase is a gap, though it may be "hold". That message gets AR until a person takes it off the queue. It needs a record with no digest, and the same id, date, patient, drug and quantity. We chose that over
a final answer which may be false.

## Format 7

The door reads the message again with the old hash, takes the record's date if the message has none, and on a match resends the record's own request. To store both hashes would have cost 26 bytes in most HL7 orders
for ever, for records that last a week.

That build needed no `time_zone`, and a site sets one when it upgrades ([N271](bugs/N271-end-in-an-unknown-zone.md)). So the message is also read with no zone. This has a price. If a site that always had a zone uses an id
again for another dose, with the same numbers, and every time in it is later by exactly the zone's offset, that passes for a resend. It can happen only against a record of format 7, and we took it over refusing
every resend at each site that follows the upgrade step.

## On real processes

27 kinds of HL7 and FHIR order were sent to a cell of each old build, which was then upgraded. Each was resent as it was and reworded, and again after `time_zone` and `drug_systems` were set. No second dose left.
Under a new id, each kind that the new rules are about was refused, where the old builds had released it. Every resend of a dispensed order got its record, but for these:

| Order | Answer | |
| --- | --- | --- |
| Format 7, with a note that tells of the dose twice | AE, with the warning | Fixed: that now stops only a new order. |
| Format 7, of over 8 KiB | AE, with the warning | The limit is there so that such a text is not read. |
| Format 11, with no offset, reworded, after `time_zone` was set | `taken` | Its record has a digest, as every new one has. To read it with no zone too would make the price above a lasting one. |

## The review

A second model closed what the sections above leave open ([N361](bugs/N361-final-answer-where-none-can-tell.md)). Its rule: a refusal against a record with no digest is final only if no site and no earlier build could have taken the message, or if a field that was read differs.

| Case | Was | Is | Why |
| --- | --- | --- | --- |
| Format 7, and the times agree only if the site's zone is left out | AA | AR | It is the resend if the zone is new, and another dose if it is not. The vocabulary's zone is newer than every such record, so with that one the resend still gets AA. The upgrade step now names it. |
| Reworded, after `time_zone` was set | `taken` | AR | The same two cases. A reused id gets AR only if every time, its date too, is off by exactly the offset. |
| An ORC-1, ORC-5, MSH-11 or MSH-16 that the site does not take | AE | AR | The settings' check already knows which controls and statuses no site may list: CA, DC, HD, XO, SC and the like. Those stay final, so a feed's cancellations don't stop its queue. Its RE or OK can, against a record with no digest. |
| Too long, or a field is missing | AE | AR | Format 7 had no limit, and a site may have moved the field. Nothing is compared, since nothing was read. |
| FHIR's request-replaces or request-doNotPerform, a test label, a date with a comma | 422 | 503 | Format 7 let some spellings of each pass. 200 would seem to accept what the mark asks for. |

Two answers stay, and neither says what is false:

- A record has a digest, the text differs, and a name in it is not listed. That is not the message which was admitted, and its refusal says that the id may have dispensed. AR here would stop a queue at any changed order in a healthy cell.
- A zone or a name gets a new meaning, and a second dose then uses the first one's id and reads exactly as its record. That is the documented limit, a dose that repeats every field. AA says truly that this id released this drug for this patient.

16 kinds of order went to a cell of each old build on real processes. After the upgrade each was resent as it was and reworded, before and after a zone was set. No dispensed order got a final refusal, and no second dose left.
The same run showed a false AA that this design had brought in: [N360](bugs/N360-next-dose-with-another-end.md).
