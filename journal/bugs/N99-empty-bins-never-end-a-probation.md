# N99. After a short outage, a backlog of orders for empty bins fails

**Showed.** In the simulator, under `total`, with every bin empty. Billing was away for 14 s, and 20 orders failed after it was back. Under `lanes`, with the register away for 5 s,
150 of 300 controlled orders fail so. With doses in the bins none does.

**Cause.** A system on probation lets one order at a time call the cabinet, and only its own reply ends that. An order that finds its bin empty never calls it. So such orders go
one after another until one of them gets a dose, and the rest may reach their deadline.

**Fix.** None has been tried. To let several go at once could release several doses while the system is away. To count that queue at admission would refuse all but 60 or so orders in every outage.

**Test.** `empty_bins_on_probation_test.go` is expected to fail.

**Cost.** None.

**Still open:** all of it. It takes some hundred orders in a row that need the system and find no stock. They end `failed` where they would have been `rejected`.
