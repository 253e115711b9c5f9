# N2491. A void lost its proof on the way to its tenant's new cell

**Showed.** Seed 204653719751838. A person guessed that a register call was performed, and the tenant moved. The register then gave a proven void to the old cell, which had it relayed.
The relay was not marked as proven, so the new cell passed over it. It raised no incident, and the wrong guess stood there until a log was shown.

**Cause.** A late void counts only if it is proven. A relay is built anew from the stray incident, and again in the shim, and neither set the mark.
The quizzes and lots of N2200, which we first suspected, had no part in it.

**Fix.** The relay of a performed-but-void incident is proven, since a void that is not raises no incident. The shim passes the mark on.
The new cell's other checks of a relay stand, and it still answers no call. The simulator's check was right, and is unchanged.

**Tests.** `TestAVoidThatComesAfterAMoveIsProofInTheNewCellOnlyIfItIsProven` and `TestARelayedVoidIsAsProvenAsItWas`.
