# N237. To name the formulary, the cabinet or the register in `defer` lifted the limit on its backlog

**Showed.** On real processes, with a cabinet that took two calls at a time for 0.2 s each, a deadline of 10 s, and 200 orders at once. By default 154 got 429, and none failed.
With the cabinet in `orders.defer` all were admitted, and 90 failed by their deadline. With a slow formulary there, 94 did.

**Found by** a testing model, from reading.

**Cause.** `isBacklogged` passed over every system that the settings name, since its orders would wait on disk. But an order that waits for a reply, or in a lane, is never parked.

**Fix.** It passes over such a system only if the rules also mark one of its calls as `Deferrable`. To refuse the setting would have stopped deployments that have it, and the library allows it for any system.

**Test.** `TestAFloodIsRefusedOrServedThoughTheSettingsDeferASystemThatOrdersWaitFor` fails for all three systems without the fix. Both runs on real processes now give 429, and fail no order.

**Cost.** An application that defers a call by the configuration alone, with no mark, may get 429 while its tasks queue in memory for that system. Those that are parked don't count.

**Reviewed.** A second model saw the test fail without the fix, and played the first case on real processes with all four systems in `defer`. Of 200 orders at a slow cabinet, 86 failed without the fix. With it, 151 got 429 and none failed,
and none failed at a slow formulary. With billing away, 40 more orders were all admitted, and their doses left. The register's case was run only in the test, and no other application was tried. They found no fault.
