# N1012. A cancellation from after a change of naming stopped an order by its former name

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). That change brought it in, and no release had it.

**Showed.** After a site moved to ORC-3, the id 205 was cancelled at the JSON door. Another patient's `205|310` then failed.

**Cause.** The door did not ask when the cancellation was made.

**Fix.** Only one from before the change counts under a former name.

**Cost.** None.

**Test.** `TestACancellationFromAfterAChangeOfNamingStopsNoOrderByItsFormerName`, which fails without the fix.
