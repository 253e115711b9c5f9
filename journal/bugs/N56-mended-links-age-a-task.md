# N56. A task ages by the delay of links that mend

**Showed** in the simulator, on review of O4. The whole cell lost power while every link took 0.9 s each way, and the links were later mended. The cell then
took a task to be 0.9 s older than it was. A deadline allows for 0.5 s, so an order in flight could fail that much early, less the allowance.

**Cause** (from reading). A leader knows only the least that a peer's clocks can show, which is one delay behind. When the delay goes, the cell's time catches up.

**Fix.** None has been tried. To add half a round trip to each reading would put the cell's time ahead where a link is slow only one way, and entries would expire early.

**Test.** testdata/known-bugs/overload/mended_links_test.go, which is expected to fail.

**Cost.** None.

**Still open:** all of it. It takes links of over half a second each way, and it can only fail an order early that has nearly waited out its deadline.
