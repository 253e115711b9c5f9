# N1543. A vendor that repeated a call's id in lower case had its responses taken for another call's

**Found by** an independent model's test of the clients and connectors.

**Showed.** With no fault. Order `1001` was dispensed, and `RX1002` released its dose and stayed in doubt, as did each later order with a capital. Both earlier releases dispense them.

**Cause.** The first exact echo taught the connector where the vendor names its own call ([N1103](N1103-response-crosses-to-another-socket.md)). Any other id there was then another call's.

**Fix.** Ids in a body are compared without their case, both for the instance and for each socket. An id has its task's number, so no two differ only in that.

**Not chosen.** To count only ids that this shim remembers sending. A late copy would then pass, as in [N1343](N1343-old-copy-passes-for-a-cache.md).

**Cost.** None that we know of.

**Test.** `TestAVendorMayChangeTheCaseOfACallsID`, which also demands that such a vendor's crossed response is still found.
