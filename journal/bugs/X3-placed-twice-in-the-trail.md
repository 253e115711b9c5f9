# X3. After a move and a move back, the trail said that an order was placed twice

**Showed** in `order-is-placed-twice-in-the-trail.py`.

**Cause** The first cell holds both the parked task that it left behind and the finished record that came back, and the search listed each.

**Fix** The search takes the two for one task. It also no longer says that an export showed either of them, since an export leaves both out.

**Test** `TestAnOrderThatLeftUnbilledAndCameBackWasPlacedOnce`.

**Cost** None.

**Reviewed.** A second model read the search against a record that is filed again after a resend, a task that is resumed in another cell and one that is replayed, and found nothing.
