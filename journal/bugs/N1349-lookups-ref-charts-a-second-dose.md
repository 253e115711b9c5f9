# N1349. A lookup's `ref` charted a second dose that never left

**Found by** an independent model's test of the clients and connectors, as a lead. It was shown in the engine, and not on real processes.

**Showed.** A mapping's call has `ref = "{call}"`, as the manual advises, and its lookup has the vendor's id. A slow call was looked up, and then its own reply came. That raised `performed_twice`.

**Cause.** Two refs that differ were taken for two performances. The call's own id tells no performance from another.

**Fix.** From library 2, such a ref is the same as any other.

**Not chosen.** To refuse the mapping, which is sound.

**Cost.** As with two replies under `{call}`, only the log shows a true second performance.

**Test.** `TestARefThatIsOnlyTheCallsIDProvesNoSecondPerformance`.
