# O1. The cabinet was called long after the deadline

**Showed.** `cabinet-called-after-deadline.py`: at three times what an HTTP cabinet could take, 7,409 doses left over 35 s after admission, and no order got 429.

**Cause.** The engine bound up to 8,192 calls. They queued in the connector, where no deadline reaches.

**Fix.** The shim tells each cell how many calls it may have out, when it opens an epoch and with each `Forwarded` (`shim/window.go`). A cell gets the sockets that the
others are not using, and at least an equal share among the busy ones. Further orders wait in the engine (`engine/window.go`), and fail as `deadline` if they must. A call that
still finds no socket in a third of `timing.call`, as when cells grow busy together, is handed back ([O2](O2-unsent-calls.md)).

The engine also averages how long a call keeps its place. Once the orders that have yet to call a busy system need a third of the deadline, new ones get 429 `cell_full`
(`engine/backlog.go`). Hospitals share that room as they share the cell. A system that few orders need, such as the register, refuses only the hospitals
that wait for it ([N23](N23-flood-at-a-system-that-few-need.md)).

**Test.** `TestAnOrderBeyondTheWindowWaitsInTheCellWhereItsDeadlineReachesIt`, `TestAFloodAtANarrowSystemIsRefusedInTimeAndStarvesNoOtherHospital`,
`TestAQueueAtASystemThatFewOrdersNeedGetsOnlyItsOwnHospitalRefused`, `TestCellsShareTheSocketsByTheirDemand`. The reproduction holds: the last dose left after 20 s, and no order failed.
So do the scenarios `burst-formulary` and `burst-cabinet`. On a quiet machine the cell still carries 3,000 orders a second, with the stand-ins on `lines` and on `http`.

**Cost.** A socket is idle while its reply is committed and the next call voted for, so an HTTP system carries somewhat less on the same `sockets`, and much less on slow disks.
The first set of sockets is now two short, like the later ones. Billing's calls are deferred whenever its window is full. New fields in epochs, bindings and a system's health.

**Reviewed.** A second engineer read the sharing among cells and the 429 after stalls and outages, and flooded a system that few orders need. That found [N23](N23-flood-at-a-system-that-few-need.md).

**Still open:** orders that all come before a narrow system has grown busy are admitted, and may reach their deadline. `first_flood_test.go` shows it.
