# O1. The cabinet was called long after the deadline

**Showed.** `cabinet-called-after-deadline.py`: at three times what an HTTP cabinet could take, 7,409 doses left over 35 s after admission, and no order got 429.

**Cause.** The engine bound up to 8,192 calls. They queued in the connector, where no deadline reaches.

**Fix.** The shim tells each cell how many calls it may have out, when it opens an epoch and with each `Forwarded` (`shim/window.go`). A cell gets the sockets that the
others are not using, and at least an equal share among the busy ones. Further orders wait in the engine (`engine/window.go`), and fail as `deadline` if they must. A call that
still finds no socket in a third of `timing.call`, as when cells grow busy together, is handed back ([O2](O2-unsent-calls.md)).

A cell also admits no more than it can work off in time (`engine/backlog.go`). At first that rule waited until a system was busy and its pace had been seen, so a flood
that came at once was admitted whole: 404 of 1,000 orders failed at a narrow cabinet. Now the work is counted at admission. The calls that a system has yet to get, over its window, are so
many turns, and a turn is a fifteenth of `timing.call` until replies say otherwise. New orders get 429 `cell_full` once those turns come to two fifths of the deadline, which leaves time for an outage of half of it.
One hospital can take six sevenths of that room. The window that counts is the cell's equal share of the sockets, since other cells may grow busy while its orders wait. Until a shim
has spoken, it comes from the configuration. See also [N23](N23-flood-at-a-system-that-few-need.md) and [O12](O12-total-admits-too-many.md).

**Test.** `TestAnOrderBeyondTheWindowWaitsInTheCellWhereItsDeadlineReachesIt`, `TestAFloodAtANarrowSystemIsRefusedInTimeAndStarvesNoOtherHospital`,
`TestAQueueAtASystemThatFewOrdersNeedGetsOnlyItsOwnHospitalRefused`, `TestCellsShareTheSocketsByTheirDemand`, and for the first flood `engine/flood_test.go`. The reproduction holds, and no order failed.
So do the scenarios `burst-formulary` and `burst-cabinet`. On a quiet machine the cell still carries 3,000 orders a second, with the stand-ins on `lines` and on `http`.

**Cost.** A socket is idle while its reply is committed and the next call voted for, so an HTTP system carries somewhat less on the same `sockets`, and much less on slow disks.
The first set of sockets is now two short, like the later ones. Billing's calls are deferred whenever its window is full. New fields in a cell's first entry, epochs, bindings and a system's health.
Where n cells share a system's sockets, each refuses a burst at one nth of the size that a lone cell would. Behind one hospital's flood, another's orders wait for about 10 s.
No rule at admission can foresee that a system will become much slower than it has been, or is slower than its first guess. Orders may then still wait out their deadline.

**Reviewed.** A second model read the sharing among cells and the 429 after stalls and outages, and flooded a system that few orders need. That found [N23](N23-flood-at-a-system-that-few-need.md).

The rule that counts turns at admission was reviewed later. No count was found to leak: each is kept by the call's own totals or let go with the task's claims, and a cell with
nothing waiting always admits. Resends to a cell that was refusing new orders were all accepted. In the engine's rig, 3,000 orders a second from 1, 3 or 140 hospitals met no 429, under either ordering.
With 70 sockets at the register, the 6,000 orders that came at once after a stall did: a quarter were refused, and refusals went on for about a second. That is the cost that [N23](N23-flood-at-a-system-that-few-need.md) names.
With real processes, while the format was still 8, a cell of 89678f9 that was stopped cleanly started with this rule and all its orders. A rolling upgrade halted it as `diverged`, and a start after a crash
lost two replicas so, because the saved state has new fields. Format 9 refuses such disks and peers.
