# N44. A claim that only an absent replica had heard stopped a cell of three

**Showed** in the simulator, on review of D2, which had listed it as a cost. A rebooted replica claimed a life, and only one peer heard it before going down.
Its disk was rolled back, and it rejoined with a lower life. When that peer returned, it turned suspect. With two others down, the cell stopped.

**Cause.** Two claims from the same life were ordered by chance.

**Fix.** A claim is no lower than the wall clock in microseconds, so the later one is the higher. That replaces the longer step of a lost disk.
The clock decides only who must rejoin, and never what is safe. Chance still orders the two if the second comes within two seconds of the life
that both rise from, or if that life was set by a clock that was ahead. The first wins if its own clock was ahead.

**Test.** `TestAClaimThatOnlyAnAbsentReplicaHeardCostsNoTrustWhenThatReplicaReturns`.

**Cost.** None.

**Reviewed.** A second model read it against clocks that are unset, behind or far ahead, and against a vouch, and found no way to a wrong answer.
The planted bug that was reworded still leaves a claim at the old life. Nothing more was run.
