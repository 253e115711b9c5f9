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
