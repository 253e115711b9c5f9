# A test of the fixes to the shim and its connectors

This covers N979 and N1540 to N1544, from 5c350571 to 1529619d, against 36f677ca. All runs used real processes, one cell at a time, on a busy machine. Most cases ran once on each build, so small differences in time mean nothing.

## What was found

Three regressions. Each has a script and a control that passes, and each script holds at 1529619d. No dose was doubled in any run.

| Fix | What showed | 36f677ca | Now |
| --- | --- | --- | --- |
| N1540 | A hub was silent about 15 calls, and then answered about one. That one cleared after 41 s, in 2 of 2 runs. Three orders behind it ran out of time. | Under 1 s | 86a50c73 took the rule out. It clears in 1 s. |
| N1541 | A controller stopped listening and finished a dose that took 12 s. Then its spare took over. The shim hung up after 7 s and missed the reply, so the order needed a person. One run. | Dispensed | 9ea6dbef waits longer. By its own account, a reply after about 19 s is still lost. |
| N1544 | Billing refused with a `ref`, code 429 and the level `warn`. That passed for a receipt, so the bill was lost. One run. | In doubt | 1529619d mends it for codes from 400 to 599. Other such refusals still pass, which is recorded. |

## What held

- **Ordinary outages of a cabinet with `settle`**, in 24 cases on both builds, with 8 to 40 orders each. Over `lines` and `http` it lost replies, lost calls, hung, restarted, closed each connection or was cut off. Over `http` it also answered 502. Over `lines` it also took 4 s for each call, with one worker or one connection. Every order was dispensed once, and no case cleared more than half a second later than at 36f677ca.
- A cabinet that serves one connection cleared 0.7 s after a hang, against 12.7 s at 36f677ca.
- **Two rolls from 6b4191c7 under load**, shims first, with outages between the steps. The one over `http` went on to library 2. All 544 orders were dispensed once, with no incident, and no node stopped.
- **N1542.** A REST cabinet with `ref = "{call}"` and 8 sockets paused once for 1.5 s. It had a limit of 11 connections, or of 9, or 8 workers. All 800 later orders were dispensed, none slower than 0.8 s.
- The first scripts of N1542, N1543 and N1544.
- Ten shared cases: the three about controllers, and B3, B4, B5, B6, B11, B37 and B38.
- `outsider/controllers`, scenarios `all` and `bare`, at one seed, with 409 deliveries.

The shared cases and `outsider/controllers` ran at 7c4cc53d, before the last two mends.

## What was not checked

- N979 and N1584 were only read. No link between a shim and a leader was cut one way.
- `mllp`, several cells at one system, and standby shims.
- The first cases of N1540 and N1545, where `settle` is slow and in turn.
- TLS, but for N1542's first script.

## Leads

- After one pause, a vendor with `ref = "{call}"` had every later socket reset, 240 of 240. By reading, only a response that leaves its socket usable ends that, so it lasts until the shim restarts. It cost no time here. With client certificates, each call may then wait for a handshake and 0.1 s more.
- By reading, anything that wears a set of sockets during a renewal starts the same mode, since a cancelled proof counts as a late end.
- Since 9ea6dbef, a cabinet that closes every connection but one cleared 16.6 s after it lost replies for 2.5 s. That is over half of the default deadline, though no order failed.
