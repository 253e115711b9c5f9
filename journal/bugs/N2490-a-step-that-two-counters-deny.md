# N2490: the simulator refused a gap that the cell must mark

Seed 1610 at da3710a4: "cell a takes 54.086s to be unmeasured, though counters have measured all but 0s". The check was wrong, and the product is unchanged.

## What happened

All five machines rebooted, and three came back with wall clocks 54 s slow. The cell followed them. Later three wall clocks agreed on the true time again, and the time moved on by 55.4 s.
Of the four machines in that tick, the cell knew the counters of only two, which had measured 1.3 s. It let the other 54.086 s age nothing, and marked them as unmeasured.
The check allowed a mark only if no right counter ran through the tick, or wrong ones outvoted them. The halt in between played no part.

## Why the cell is right

Wall clocks that step while two counters run on give the same readings as right wall clocks while those two counters stand still. The second history has only two faulty machines.
There the time has passed, so no wall clock may be doubted and `--passed` must age the doses: the correction must be [marked](../unmeasured-time.md). So it is marked in the first too.
Its length is the same either way. `TestAStepThatOnlyTwoCountersDenyIsTakenForAGap` plays both histories.

| Option | Verdict |
| --- | --- |
| Call it a step | Two faulty counters would get right wall clocks named as wrong for a day. |
| Call it a step if it undoes a step back | A guess: the step back may have been the mending, and the counters may then have stood still. |
| Let the check allow the whole of any tick that under three counters ran through | It would pass a cell that ignores one or two right counters. |

## The new check

A tick that one or two right counters ran through is allowed what the cell marked in that very tick, so nothing is saved up, and only if all of these hold:

- It is over 10 s, below which so few counters are not believed.
- Three wall clocks have truly swung enough, by the bound that an unmarked step is held to. With right wall clocks nothing is allowed.
- It is at most what those counters did not measure, plus the 10 s that the walls may have gained unseen before.

Two faults were planted, and seeds 1400 to about 1645 played. A cell that ignores one or two counters fails 7 seeds under the old check and 6 under the new.
One that marks proven steps fails 4 and 3. Each time the odd seed is 1610, where the first fault's extra 1.3 s is within those 10 s.

## What it costs

A gap casts no doubt and lifts none. So the earlier step back stays in doubt for its day, or until `confirm-time`, though the clocks are mended.
And `--passed` covers this gap like any other, so an operator who says it here ends the doses of the slow spell early by the step.

## A planted bug that this seed had seemed to catch

The hunt for "the middle one of three clocks measures an outage" had stopped at seed 1610, which failed without that bug too. With the check mended, no seed of the 10,000 caught it.
It needs two clocks that are fast by 0.5 to 4 s, while only three are heard. A scenario now builds that, and the simulator's unchanged check of the cell's lead catches the bug in it.
