# N80. An admin's token could walk the cell's time any distance from its clocks

**Showed** in the [check of SECURITY.md](../stolen-secrets.md). A step of over an hour needs three clocks, but two steps of 50 minutes were each taken, and so would any number be. From reading, a record that was written
years ahead would then stop all expiry until that year, and its dose would count as long, whoever set the time back.

**Cause.** `confirmTime` held each step against the cell's time, which the step before had moved.

**Fix.** It declines a step that would leave the cell over an hour from three clocks that agree, and that are within an hour of it now.

**Test.** `TestManyShortStepsDoNotTakeTheTimeFarFromItsClocks`.

**Cost.** That refusal. If those clocks are wrong, they must be mended first.

**Reviewed.** The walk could go on from the edge of the hour: [N111](N111-time-walked-past-the-edge.md). A second model also typed the true time with the clocks wrong by 30 minutes to a year, and the cell up to
45 minutes behind. Every halt was ended. Only two steps were declined, in a cell that was serving, with clocks 61 minutes behind: that is the cost above.
