# N980. An empty bin frees the probe's turn

**Open. Found** by an independent model's test of the fixes of [N1660](N1660-dropped-probe-stops-all.md) and [N1662](N1662-jammed-drawers-take-every-probe.md), on real processes. Those were undone for this fault, and the older rule then showed it too.

**Shows.** The register hangs, one hospital's controller is silent, and another hospital orders a controlled drug from an empty bin each second. The silent controller got 13 controlled calls in 40 s. With stock in the bin, two doses left. That breaks P28's doubling waits.

**Cause.** A probe at a silent instance yields at once ([B59](B59-hung-cabinet-takes-every-probe.md)). The order that takes its turn ends as `out_of_stock`, and `EndProbe` then frees the turn as if nobody had had it. The oldest waiter, which is the silent instance's, goes next.

**Not tried.** When a task that took a yielded turn ends without its call, the turn should go back to the probe that yielded, with its old tick. That needs more saved state, and it was found too late to be tested.
The same mending might make the two fixes that were undone safe. B60's yield after a refusal may have the same hole, but nobody has played that.

**Test.** `testdata/known-bugs/run N980`.

**Closed** in format 13 by [each hospital's own credit](../credit.md). `TestAnEmptyBinLendsNothingToAHospitalWhoseCabinetIsSilent` took the place of the reproduction.
