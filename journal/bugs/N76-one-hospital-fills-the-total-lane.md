# N76. Under `total` with an unordered system, one hospital's flood got all others refused

**Showed.** In a test of [O12](O12-total-admits-too-many.md)'s fix. After one hospital's flood, another's only order got 429 `lane_full`.

**Cause.** A lane whose calls go one at a time holds 64 orders, whoever sends them. Under `total` every hospital is in that one lane.

**Fix.** That limit no longer applies under `total`. An unordered system counts as having a window of one in `engine/backlog.go`, where hospitals share the room.

**Test.** `TestAFirstFloodLeavesRoomForAnotherHospital`.

**Cost.** The cause of that 429 is now `cell_full`.

**Reviewed.** A second model read how the window of one bounds that lane for all hospitals, and found nothing.
