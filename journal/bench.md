# How `unidose-lab bench` measures

**Auditing a soak.** `audit.Check` holds a run's evidence in memory, and a soak's is about 9 GB of JSON. No order spans
hospitals, so `audit.Parts` takes a few hospitals at a time. Auditing each part alone would have lost the checks of
real time and of reused positions across hospitals, so it keeps a small step for every order and checks those last.

**Overload.** The client resends after a 429, which would make the offered rate unknown and carry the excess into the
time after. The row drops an order at its first 429. "Normal" is an added p99 of 100 ms, the limit for capacity, in
every second that follows.

**Storms.** `storm` and `slow-storm` resend every 429, without limit. Only an order's first goes into the history.

**Restarts.** With `settle` a doubt can come and go between two looks at the status. The row turns `settle` off, so a
doubt lasts unless its reply turns up, and looks every 50 ms.

**Slow calls.** An order is excused only if it came to a slow order's bin while that order was there. Those delayed at
one remove count against us.

**The longest wait.** With no fault at all, an order behind another in a lane waits up to about 350 ms for that order's
calls, so the max over all orders could not show what a fault costs. The verdict is still on that max. Beside it is the
max over the orders that were behind no unacknowledged order in a lane, and the share that this leaves out. A stall
makes more orders overlap, so the second figure is a lower bound on the worst that a fault did.

**A call in doubt for the soak.** The cabinet starts out losing every reply and unable to settle, takes one order, and
is restarted mended.

**Restate.** The first version awaited billing's and the register's `RunAsync` one after the other, and the Go SDK
starts a step only when it is awaited. The breakdown showed it: that stage had a p50 of 4 ms and a p99 of 157 ms.
They are now awaited together.
