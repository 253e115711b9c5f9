# N974. A refused order made a good cancellation pass for another's

**Found** by the outside checker's `ward-lost`, once in 4,679 orders.

**Showed.** An HL7 order was refused as taken, since the same patient had another order under that id from another door. An HL7 cancellation with that id and patient then got AE `other_order`. The contract refuses only one that names another patient or namespace.

**Cause.** 6b4191c7 does not have it. By reading, it is the fix of [N868](N868-cancellation-through-another-door.md). It keeps the refused order as a rival, and refuses a cancellation that surely matches the rival and only may match the order.

**Fix.** A cancellation that names the patient of another door's order is now a `LikelyMatch`, and a rival counts only against a `MayMatch`. A refused order that is itself such a match is no rival, so a bare cancellation passes too. Nor has an order that names no sender any rival at another door, since nothing shows it to be another sender's.

**Wrong guess.** The first half was taken for the whole fix, and passed the reproduction. `ward-lost` then failed again, twice, since its cancellations may name no patient.

**Not taken.** To call it a sure match. One sure sending outweighs the others, so a JSON order that CPOE had resent through HL7 could then be stopped under THEATRE's namespace.
Nor does the patient count within one door, where a system and an assigner show two senders: that was a part of B9.

**Cost.** If two senders use one id for one patient at two doors, the second's cancellation stops the first's order, as the contract has it. So does a bare one, if the first names no sender or namespace, whichever patient it is for. Both releases do the same. N868's own case is still refused.

**Test.** `TestAnOrderThatNamesNoSenderIsNoOtherSenders` and `TestARefusedOrderBarsNoCancellationOfThatPatientsOrderFromAnotherDoor`. The reproduction passed on real processes.
