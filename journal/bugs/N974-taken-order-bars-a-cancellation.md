# N974. A refused order made a good cancellation pass for another's

**Found** by the outside checker's `ward-lost`, once in 4,679 orders.

**Showed.** An HL7 order was refused as taken, since the same patient had another order under that id from another door. An HL7 cancellation with that id and patient then got AE `other_order`. The contract refuses only one that names another patient or namespace.

**Cause.** 6b4191c7 does not have it. By reading, it is the fix of [N868](N868-cancellation-through-another-door.md). It keeps the refused order as a rival, and refuses a cancellation that surely matches the rival and only may match the order.

**Fix.** None yet: it is open. A rival should count only against a cancellation that names no patient, which was N868's case. That changes what the engine decides, so it needs a version.

**Cost.** The sender is told that nothing was stopped, and the dose leaves.

**Test.** `taken-order-bars-a-cancellation.py` is expected to fail.
