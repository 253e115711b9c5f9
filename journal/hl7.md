# HL7 v2 in

**No library.** The design says that we write no HL7 parser, and we missed that. kardianos/hl7 could not be had as a
module where this was built, nor could senojj/hl7, Bugs5382/go-hl7 or fknsrs.biz/p/hl7, and we copy no code.
`once/er7` is the least that will do: delimiters, escapes and paths, with no grammar. The tables of fields
are the door's own, and [intake](intake.md) explains them. It is fuzzed, and python-hl7 reads what it writes. A library can take
its place behind `Parse` and `At`.

**Identity.** The door keeps no state. Dropping duplicates by MSH-10 would drop doses, since senders reuse it. Two orders
with one ORC-2 in a message are refused, or the second would pass for a resend.

**The hospital** is MSH-4, or what a site's table says. The token is checked against the hospital after mapping.

**`ordered_at`** is part of an order, so a resend must repeat it, and MSH-7 changes. We take ORC-9, then ORC-15. With
neither, the order is refused. At first the cell dated it, which [released a second dose](bugs/F1-undated-resend.md).
A changed ORC-9 is refused as `taken`: it could be tomorrow's dose under an old id, and AA would drop it.

**Time zones.** A time's own offset, then the site's zone, then MSH-7's offset, then UTC. The site's zone comes before
MSH-7's because a resend across a change of clocks would otherwise move the order by an hour. A replica's own zone is never
used. A date with no time is refused.

**Several orders.** All are checked before any is placed. They are admitted one by one, and then awaited.
Their positions follow the formulary's answers, and not the message. If one may not have been admitted, those after it are held back. The one code is AR while any order
is unsettled, since a sender stops at AE; otherwise AE if any did not dispense. The rejected alternative, AA if any
dispensed, hides an empty drawer. A field is never guessed: two PIDs or two RXEs for one order are refused, and an RXE's
missing quantity is not taken from the RXO.

**Enhanced mode.** CA follows `Place` with no wait, which returns once the order is applied from a majority's log. The second
ACK is sent from the side, so the next message need not wait. It is not durable: we keep no queue towards senders.

**Authentication** is a token in MSH-8, checked on each message, so roles, hospitals and revocation are the API's. Our tokens
fit the field's 40 characters. Client certificates would need a second table of grants, and were left out. The cost is that
interface engines archive messages, tokens and all: give each sender its own, for ordering only. A bad token gets AE, not
AR, because resending won't help, and the connection is closed.

**Another cell's hospital** gets AR that names the cell. MLLP has no redirect, and we do not forward.
