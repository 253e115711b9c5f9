# N89. The load's history could step back at each millisecond that the wall clock gained

**Showed.** In a review of [N66](N66-history-drifts.md), and then in a test: a reading came out 900 µs before an earlier one. An audit could take that for a breach of real-time order, or miss one.

**Cause.** The gain was cut to whole milliseconds. The noise of reading two clocks could put it on either side of one.

**Fix.** The gain is not cut. A reading is the later of the wall clock and the monotonic count, and neither of those wavers (`load/clock.go`).

**Test.** `TestTheHistoryKeepsItsOrderWhileTheGainWaversAboutAWholeMillisecond`.

**Cost.** None.

**Reviewed.** A second model read it, and found nothing. A reading can step back only with a wall clock that had gained, as its comment says.

A third checked that the audit is no more lenient for it. The older test of `load/clock.go` is unchanged, and a reading now follows the wall clock more closely.
