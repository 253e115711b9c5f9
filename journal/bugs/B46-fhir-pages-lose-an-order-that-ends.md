# B46. Sorted pages left out or repeated an order that ended between them

**Showed.** By `-_lastUpdated`, an order that was billed between two pages was on none. By `_lastUpdated` it was on two. `whenhandedover` did the same.

**Found by** an independent model's check of clients' histories.

**Cause.** The cursor was a sort key that changes.

**Fix.** The cursor has the cell's time at the first page, and every key goes only by what had happened before then.

**Weighed.** To take that time from the records: the order that ended last would always sort as unfinished. To sort by admission alone is no sort by the last update.
A cabinet's answer is timed by the leaders' clocks, so it counts only once it is 5 s old, or its order has ended.

**Cost.** In a search of several pages, an order that changed just before the first is placed by its admission.

**Test.** `TestAnOrderThatEndsBetweenPagesKeepsItsPlace`, which fails on 3db4aa1d.
