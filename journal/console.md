# Watching a cell without slowing it

**Problem.** The console and the metrics want rates, waits and each system's latency, and the core's one goroutine is
what limits a cell. A replica's own clients are also a poor sample: it may have none.

**Choice.** Every replica already has every order's record, with the times of its calls. So the rate is the slope of the
last position, waits come from the last 200 records, and traces are made from the record once the order is answered.
Gauges are read when somebody asks, at most four times a second however many do. The cores count nothing.
The rate was later found to count failed orders too, so [the engine now counts ends](what-is-now-known.md).

The one cost to each order is counting its answer and its wait, outside the core: 220 ns and no allocation
(`go test ./internal/node/metrics -bench Count`), or 0.7% of one core at 30,000 orders a second.

**The price.** At the peak, 200 records are 70 ms of traffic, so the console's 99th percentile is jumpy. Alerts use the
histogram of all answers. Times in a timeline are the leader's, so they include agreeing on the reply, and are off by
the clocks' difference across an election. A client that leaves before its order ends gets a trace of only part of it.
