# N68. A fast machine's false debt holds the cell's time back

**Showed.** In the simulator, at seeds 263440836589795 and 160840641070949: "cell a lets 1.026s age nothing, though it could tell that they had passed". About one seed in 10,000 shows it.

**Cause.** While a fast machine is among the only three, the cell notes a debt, since two slow ones would look the same. It takes that debt off the claims of the machines that return. If the debt was false, they claim too little, and the time stands still for up to its length. The wall clocks then make that up as a correction, which ages no dose. So doses count for longer than they should, and never for less.

**Fix.** None has been tried. The claims of four machines can show that a debt was false, but a careless use of them brings back [N55](N55-false-debt-hides-a-true-one.md).

**Test.** `false_debt_test.go`, among the known bugs, is expected to fail.

**Cost.** None.

**Tests replaced.** The simulator's check was right, and is weaker while this is open. In a cell with a fast counter, it counts such a correction as this known bug and does not fail the run.
The correction must still lie within the cell's step. Nobody else has checked that change.

**Still open:** all of it. The fix must make that case of `checkCorrections` a failure again.
