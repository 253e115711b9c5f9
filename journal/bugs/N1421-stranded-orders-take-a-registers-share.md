# N1421. Orders that waited for one cabinet used up a register's share

**Found by** reading the shares while mending [N1420](N1420-long-replies-get-others-refused.md).

**Showed,** in the engine's tests. A cell had two cabinets and two registers. One cabinet was away, and its orders filled their half of the cell.
A hospital of the other cabinet then got 429 for its first order, if it shared their register. By default that takes some 35,000 waiting orders.

**Cause.** Each of those orders had planned a call to the register, so that held as many places as were free. A system's only instance has no share, so it never showed with one register.

**Fix.** From library 2 an instance's share leaves out the calls of stranded tenants, as its backlog already did (`hasItsShare` in `engine/places.go`). They count in the share of the instance that strands them.

**Test.** `TestOrdersThatWaitForAnAbsentCabinetDoNotUseUpTheShareOfARegister` fails without it.

**Cost.** It waits for `upgrade`.
