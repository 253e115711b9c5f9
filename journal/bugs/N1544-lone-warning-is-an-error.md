# N1544. A success with one warning under `error` was in doubt

**Found by** an independent model's test of the clients and connectors.

**Showed.** A cabinet released a dose, and its 200 had `"error": {"severity": "warning", "message": "stock is low"}`. The order needed a person. Both earlier releases dispense it, and so did this one if the warning was in a list.

**Cause.** `apierror` looked for a severity in the member's items, and never in the member.

**Fix.** It looks in both. That covers a mapping's replies, and a bill's over any protocol.

**The first fix was too wide.** An independent model's test of it had billing refuse with `{"code": 429, "level": "warn"}` under `error`, and that passed for a receipt. A lone warning whose `code` or `status` is 400 to 599 is an error again.

**Cost.** A refusal that comes as a success, has a `ref`, and calls itself a warning with no such number, is taken for a success, as it is in a list.

**Test.** Five more bodies in `TestOnlyAnErrorIsFound`.
