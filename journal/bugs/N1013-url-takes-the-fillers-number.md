# N1013. A cancellation whose URL named the filler's number took that id

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). That change brought it in, and no release had it.

**Showed.** The order was stopped, but another patient's later order with that placer's number was refused as taken.

**Cause.** The URL's identifier became the cancellation's id.

**Fix.** The resource's own id stays the id.

**Cost.** None.

**Test.** `TestAURLThatNamesASecondNumberLeavesThatIDFree`, which fails without the fix.
