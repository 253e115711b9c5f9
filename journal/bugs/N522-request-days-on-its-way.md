# N522. A simulated vendor performed one key twice

**Showed.** Five seeds, about 1 in 2,500, logged one call's id twice at a vendor with `idempotency`.

**Cause.** In each, the fault "cell is off for minutes or days" came between the two. It skips true time in an instant. A request that the vendor's proxy was to
hold for a second was thereby on its way for the whole stop, and arrived after its key had expired. Every sending had left within seconds of the first.

**Fix.** No sender can guard against that, so the guarantees now state the assumption, and the vendor's page asks for it. The simulator ends the requests to such a vendor before it skips time.
Keys still expire by true time, and a new planted bug, which redelivers after that, is caught.

Reading the traces showed a true gap beside it. Only the cell's time said whether a key was still kept. If most machines come back from a long stop with their clocks where they left them,
the cell believes that no time has passed. So the shim now also holds a redelivery against its own wall clock, just before the write, with a quarter of the key's life to spare.

**Test.** `TestNoRedeliveryLeavesLongAfterItsTimeByTheShimsOwnClock`.

**Reviewed** by a model that did not write it. Requests were ended before any skip. They now live through one of up to a quarter of the key's life.
