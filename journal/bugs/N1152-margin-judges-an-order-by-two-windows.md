# N1152. A margin that came between an order's two reads judged it by two windows

**Found by** an independent model's test of the core, first by chance under load.

**Showed.** With two replicas down, a third's clock gained 2 s while an order waited behind its patient's earlier one. Its total then counted a dose that had just left the window, though a later dose that interacts had not stopped it.

**Cause.** [B48](B48-one-order-two-windows.md) pinned the window's length, but each read still took the clocks' shelters as they then were.

**Fix.** A task's first read settles where its window starts. That ends no dose's day early: a margin is there for the dates that are given from its own tick on, and those are later than the task's admission.

**Cost.** It waits for library 2.

**Test.** `TestAMarginThatComesBetweenAnOrdersReadsDoesNotWidenItsWindow` plays both libraries.
