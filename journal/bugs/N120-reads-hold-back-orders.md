# N120. A hospital's refused reads held back its new orders in the Go client

**Showed.** In a test of the client's change for [T1](T1-chaos-at-capacity.md). While a read that had been refused for 20 s waited for its turn, a new order of that hospital was not sent, though the cell would have taken it.

**Cause.** New orders wait behind their hospital's overdue resends, and reads stood in that same line. A read is refused for reasons of its own, such as a full queue of scans. Since the oldest goes first,
a report with thousands of reads could keep the orders behind all of them.

**Fix.** Requests that submit no order have a line of their own (`lineOf` in once/onceclient/queue.go).

**Test.** `TestATenantsOverdueReadsHoldBackNoneOfItsTasks`.

**Cost.** None.

**Reviewed.** A second model read the change and found no fault in it, but played no case of their own.
A third kept 3,000 reads of one hospital refused at a fake replica until they were overdue. Fifty new orders of that hospital then ended in 0.1 s, and fifty that were each refused once in 0.2 s. Another hospital's took about as long.
