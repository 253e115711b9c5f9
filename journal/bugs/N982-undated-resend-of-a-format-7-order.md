# N982. An undated message got the record of an order of format 7

**No bug. Found** by the outside checker's `format-7`, with seed 40109 at ea220c15.

**Showed.** 4d6f7d2 admitted a dated FHIR order. After the conversion a sender sent it again with no `authoredOn`, and got its true outcome. The rules `one-answer` and `refusals` wanted a refusal.

**Why it is right.** That build gave an undated order the cell's time, and its record does not say whether it did. So an undated message that agrees in all else must be taken for its resend, or an honest sender would be told to order anew.
The changelog has said so since format 12. No order was admitted, and no dose left.

**The checker is unchanged.** It does not know which build admitted an order, so `format-7` can object again, when its one conflicting resend of this kind follows the conversion. CI does not play that scenario.
