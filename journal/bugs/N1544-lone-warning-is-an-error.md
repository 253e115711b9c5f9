# N1544. A success with one warning under `error` was in doubt

**Found by** an independent model's test of the clients and connectors.

**Showed.** A cabinet released a dose, and its 200 had `"error": {"severity": "warning", "message": "stock is low"}`. The order needed a person. Both earlier releases dispense it, and so did this one if the warning was in a list.

**Cause.** `apierror` looked for a severity in the member's items, and never in the member.

**Fix.** It looks in both. That covers a mapping's replies, and a bill's over any protocol.

**Cost.** None.

**Test.** Three more bodies in `TestOnlyAnErrorIsFound`.
