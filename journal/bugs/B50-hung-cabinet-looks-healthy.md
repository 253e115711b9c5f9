# B50. A hung cabinet looked healthy under light traffic

**Found by** an independent model's test of the console, in a browser.

**Showed.** With one order every 4 s, five calls went into doubt while the cabinet's state read "Open", and no banner named it.

**Cause.** The engine had it on probation. But it was shown so only while a probe was out or not yet due, and under light traffic one is due nearly always.

**Fix.** A system is also shown as not answering while it is on probation and has calls in doubt. The metric `system_on_probation`, and so its alert, come from the same value.

**Cost.** A system that has come back is shown so only once it answers a call, or its doubts are settled.

**Test.** `TestAHungSystemIsShownAsSuchBetweenItsFewCalls`.
