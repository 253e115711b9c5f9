# N291. One or two counters that stood still passed for a step of the wall clocks

**Showed** in `search_test.go`, once two of its rows were held to the stated bounds again. With right wall clocks, a dose counted 82 s too long with one wrong machine and two down, and 306 s with two wrong. The cell served meanwhile.

**Cause.** The median of the known steady clocks could deny a step, and that may be the word of one or two machines. They could also drag the third along, since a steady clock that strayed from the median was reset to it.

**Fix.** A step forward needs three steady clocks that deny it. If most deny one of over 10 s, but not three, the cell halts and changes nothing. Three or fewer known clocks reset no stray.
[The review](../time-by-agreement.md#the-review) has the options and the numbers.

**Tests.** Those two rows, which fail without the fix in 2,000 histories. Six new cases of `TestWhatTheCellMakesOfItsClocks`, and `TestAnOperatorSettlesADisputedStep`.

**Checked** by a third model, by reading. The search's rows have the stated bounds, and its excuse for a step back is now each dose's own, so all are stricter than before. So are the audit's allowances and `healThree`.
The simulated operator's answer to the new halt hides nothing, since a halt with at most two faulty machines still fails the run. The halt has one cost that was not listed: [N440](N440-one-counter-halts-a-rebooted-cell.md).
