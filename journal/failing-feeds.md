# Noticing a feed that fails

## The problem

A door that refused an order told its sender and nobody else. An interface engine with a wrong table of wards could lose every dose of a ward, while each graph looked healthy.
A sender that forgot TLS or MLLP's frame was told nothing at all.

## Where a refusal is kept

| Option | For | Against |
| --- | --- | --- |
| A record | One list has everything. | It would take the id, which the corrected order needs, and a flood would go through the log. |
| The trail | It lasts, is found by patient, and already bounds floods. | It is read oldest first, among a week of reads, and needs a majority. |
| Each replica's memory | It is listed at once. | It is lost at a restart, and the command must ask all five. |

The last two are both used, by one call. Nothing is done for an order that is admitted.

The counts are by hospital, which a token for all hospitals could make up without end. So there are at most 2,048 of them. Such a count can't start at zero, and
`increase` misses a first rise, so the alert also looks for counts that are new.

## Character sets

MSH-18 was checked and then ignored, so a ward named Süd in 8859/1 matched no table. Decoding the whole frame first is the plain way, but an order's digest is of its text.
A resend across the upgrade would have had another. So values are decoded as they are read, which also decodes `\XFC\`, and the digest is still of the bytes.
Sets with several bytes for a letter stay refused, since one of those bytes can be a delimiter.

## Batches

Taking one needs a batch of ACKs, and a rule for a batch that is half admitted. A message already carries 64 orders. So a batch is refused by name.
Its first MSH is still read, so that the ACK is addressed and the refusal is counted under its hospital.
