# N2850. An interrupted `unfence --without` cost the doses that it left out their positions

**Showed.** The log turns up while `unfence --without` waits for the horizon. The operator stops it, and runs it with every log. The doses of that log came back at new positions.

**Cause.** A fenced cell gives positions back in their order, and the first run had gone past theirs. Only a late replay can go back.

**Fix.** Each page names the hospitals that its run leaves out, and the cell keeps those until its fence is lifted. So within one fence the scope can only shrink. The next run lifts the fence without them, and replays them straight after.

**Test.** `TestDosesKeepTheirPositionsThoughARunThatLackedTheirLogWasInterrupted`.
