# What AA means

**The problem.** An independent test of a0470668 found about twenty ways for an HL7 or FHIR message to get AA or 200 while a part of it was dropped or misread.
Notices had a reader of their own, and answered AA unless some branch objected. Holds and resumptions were read only as far as their ORC.

**What was chosen.**

- Every notice takes one path: its site, its header, its reading, and then its damage. If any part is refused, only its discharges are made.
- Notices find a patient, a cabinet, a drug and an order's number with the orders' readers.
- What a message leaves open goes to the cell with it, as a `Wording`: how rough its date is, that it gives no start or visit, when it takes effect, and what it restates.
  The cell refuses before it writes. The door used to look at the answer, and by then a resumption had been made under the wrong terms.

**What was rejected.**

- *To set the terms beside an HD.* A prescriber's hold may restate an order that the pharmacist has since encoded otherwise, and would silently undo that. They are compared instead.
  A resumption does set them, since it is the word on which doses leave.
- *To date a rough hold by its last moment, or a repeated hour by MSH-7.* An engine renews MSH-7 in a resend, which would then undo a later message.
- *To refuse every DC whose ORC-15 is later.* Some senders repeat the order's own ORC-15, and the stop would be lost.
- *To keep a change or a hold for later.* That needs a second set of terms and a timer. They are refused by name.
- *To answer AR to every discharge with no zone.* That stops the feeds of hospitals that keep UTC. So the HL7 door now reads the replica's clock, but only to tell what a time can't mean.
- *To link on any MRG.* In A44 and A45 it names another person.
- *To read A11 as a discharge.* It is often a clerk's correction, and nothing takes a discharge back.

**What is left.** A DC or a hold for later that overtakes its prescription's first terms is made at once (N3085). To refuse it could lose the cancellation of an order with that number, and to keep it for later would turn an answer of `stopped` into `active`.
A message that wins by its date is taken for the later, even if the one that it beats was dated to the minute. A FHIR Encounter that is reopened gets a 200 which says that it changes nothing.

**Cost.** The readers grew by about 900 lines. A discharge is up to three commands: one for each of the visit's two numbers, and one for the end of a rough time. A hold that restates its order is two.
`TestSpoiledMessagesAreReadAsTheyWere` has a new hash. The two builds' readings were compared, and differ only in frames that hold two messages and in the sentence which says that a stop was made.
