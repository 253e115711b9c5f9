# N13. A site that read an order's date or id from the header dispensed its resend again

**Showed.** Found while looking for other cases of [F1](F1-undated-resend.md). With `fields.ordered_at = ["MSH-7"]`, a resend with a fresh MSH-7 was refused as
taken, and after retention it was a new order. With `fields.order_id = ["MSH-10"]`, a resend with a fresh control id was a new order at once.

**Cause.** A resend may change MSH-7, MSH-8 and MSH-10, and a site could still make them what an order is known by.

**Fix.** An order whose id or date would come from one of those is refused, and the answer names the site's field. The file still loads, so one
site's setting stops no other's orders.

**Test.** `TestNoOrderIsKnownByAFieldThatAResendMayChange`.

**Cost.** Such a site is turned away until its `fields` change, even if its sender repeats every byte.

**Tests replaced.** `TestAFieldOfTheHeaderThatASiteReadsStillTellsDosesApart` dated its order by MSH-7. It now reads the patient there, and asks the same.
