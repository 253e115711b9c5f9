# N1663. One cabinet's doubts get other hospitals 429

**Open.**

**Found by** an independent model's check of clients' records under faults.

**Shows.** A controller of twenty hospitals drops the calls for a controlled drug, and answers all others. The shared register has 32 sockets and takes 1 s. After about 35 s a hospital with another controller gets `cell_full`, for 4 of its 600 orders, or 30 if the first lacks `settle`. They are served when they are sent again.

**Cause.** [B83](B83-one-cabinet-gets-others-refused.md)'s rule leaves a hospital's calls out of the register's queue only while its cabinet is out of reach. One that answers some calls never is, so each order that is in doubt there counts as the register's work.

**Why it is open.** These options were weighed, and none was built:

| Option | Why not |
| --- | --- |
| Take an instance with any doubt to strand its hospitals | One lost reply would hide all their real calls from the register's queue. The cell would admit orders that then fail, which is worse than a 429. |
| Add the orders in doubt to the count of stranded calls | Their own hospitals must still count them, since they all come at once when the doubts end. With one count, a hospital with a single doubt would again be refused for a dead cabinet elsewhere. |

A real fix keeps a second saved count, of orders that are in doubt or wait behind a doubt, and takes it off the queue only for hospitals of other instances.

**Test.** `testdata/known-bugs/run N1663`, which is expected to fail.

**Closed** in format 13 by [each hospital's own credit](../credit.md). `TestOrdersInDoubtAtOneCabinetAreNoOtherCabinetsBacklog` took the place of the reproduction.
