# B47. A list lacked an order whose override waited past the retention

**Found** by an independent model that held clients' records against the promises, on real processes.

**Showed.** While an override waited for billing, its first order read 200 but was not listed. It came back once the override had ended.

**Cause.** The first's slot had expired. A read falls back on the copy that the override carries, and a list did not.

**Fix.** A page that reaches back to expired slots also takes the firsts that unfinished overrides carry, each in its own place.
We would rather have kept the slot alive. But that means filing the first again before it expires, and nothing visits a parked override until its system is back.

**Cost.** A list of rejected orders now goes through the hospital's orders in flight, as an unfiltered one does. Its last page reads the parked orders that are over about three days old, of which there are usually none.

**Test.** `TestAListHasAnOrderForAsLongAsItsOverrideCannotEnd`.
