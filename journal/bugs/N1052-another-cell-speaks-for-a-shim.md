# N1052. A shim that only another cell heard passed for a witness

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** A cell was restored at addresses that its shims lacked, and was given old logs. `unfence` took them, though the shims knew better. 13 units left with a limit of 8.

**Cause.** The wait for shims borrowed the check of keys, which pools what every cell's replicas say.

**Fix.** It asks only the fenced cell.

**Cost.** None.

**Test.** `TestAShimThatOnlyAnotherCellHearsIsNoWitness` passed when a second model undid the fix, on a starved machine. It asks once, for 2 s, so we take it that the other cell was too slow to speak for the shim.
`TestAShimIsAwaitedByItsNameUntilThatVeryCellHearsIt` needs no processes, and failed five times of five without the fix.
