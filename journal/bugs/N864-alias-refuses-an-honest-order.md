# N864. The check of aliases refused an honest new order for good

**Showed.** An order was held, and placed again under a new id with its first id as another identifier. It got a final 422. So did a dose for 8 hours later, once a restore had rebuilt the first.

**Found by** an independent model's test of the doors' fixes. [B10](B10-fillers-number-becomes-the-id.md)'s fix caused it.

**Cause.** The check compared only fields. It did not ask whether the alias's order could release anything, and a rebuilt record has no date to compare.

**Fix.** `Service.WouldDouble` passes an order whose alias has failed, or is rejected beyond an override, with no incident. It also asks `refuseNextDose`, as the cell does under one id, with the cell's own bounds from `Terms`.

**Weighed.** To go on refusing after a cancellation. But a hold is stored as one, and the manual says to resume under a new id.

**Cost.** One more read when an alias agrees. A late resend of a cancelled order that has also gained a placer's number can't be told from a resumption, and is placed, as on 3db4aa1d.

**Test.** `TestAHeldOrderIsResumedUnderANewIDThoughItKeepsItsFirstNumber` fails without it. `TestOnlyADoseThatMayLeaveUnderAnAliasWouldBeDoubled` has the states and times.

**Still open.** The tester's script for a restore still gets 422. Its first dose is dated 8 hours back, but was released only seconds before the next one's date. A rebuilt record has only the time of release, and the first order could itself have been dated up to `ahead` after that.
So to pass it could double a dose. The refusal tells the sender to read that record. To tell the two apart, the cabinet's log would need the order's date.

**Why that can't be mended.** Take a first order that is dated a minute ahead, is dispensed, and is resent after the restore with a placer's number. Its rebuilt record, and the bytes and time of the resend, can be exactly those of the script. One must be refused and the other served, so the refusal stays: it is told, and a second dose is not.

**Later.** The check moved into admission, and the cell now keeps whether a cancellation was a hold. So the cost above is gone: a cancelled order's renumbered resend is refused. An independent model's test of clients had shown it again. The test of the states is now `TestOnlyADoseThatMayLeaveUnderAnAliasBarsANewOrder`.

**Built all the same.** [The attempt](../N864-attempt.patch) takes an order for the next dose if it starts after the rebuilt one's release. The reproduction then passes on real processes. But a first order that starts a minute ahead, and is resent with a placer's number after the restore, got 201 and a second dose. Without the attempt it gets 422.

**Closed** in format 13, where [one key names an order](../one-key.md), and no second number finds one.
