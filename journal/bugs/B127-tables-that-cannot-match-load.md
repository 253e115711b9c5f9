# B127. Tables that could never match loaded

**Showed.** `hospitals = ["h001, h002"]` loaded, and both hospitals ran with no vocabulary.

**Fix.** Each id in a table passes the check that an order's does. Each text that is compared with a message's value has no space at an end, since that value has none. A site must be able to give a hospital.
