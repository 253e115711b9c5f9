# N953. After a restore, an unchanged resend was `taken` if its ward had another cabinet

**Showed.** An order was rebuilt from the logs, and the vocabulary then gave its ward another cabinet. Its resend was refused for good, though its dose had left.

**Found by** an independent model's test of clients and connectors.

**Cause.** A rebuilt record has no digest. The doors allowed for a name that the tables lack, and not for one that they translate.

**Fix.** A message that differs from a rebuilt record only in a cabinet or a drug that a table gave gets `cannot_tell`.

**Weighed.** To do so for records from another door too. Their first resend through this door is kept with its digest, so none that was answered can come to this.

**Cost.** Another order under such an id gets no final answer until a person reads the record. A changed `per_item`, or another choice of the patient's number, still gives `taken`.

**Test.** `TestAWardThatHasAnotherCabinetNowCannotBeToldFromARebuiltOrders`, which fails without the fix.

**Later.** Those two now get `cannot_tell` as well: a quantity that `per_item` gave, and a record's patient who is among the message's numbers. Another patient's order is still `taken`. `TestAChangedStrengthOrChoiceOfPatientCannotBeToldFromARebuiltOrders` fails without it.
