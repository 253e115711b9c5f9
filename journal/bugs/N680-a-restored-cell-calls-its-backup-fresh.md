# A restored cell calls its backup fresh

We restored a backup of three hours ago on machines of another boot. `status` said `The backup of cell a is 0s old`, since the cell's time stands still until it is confirmed.
The runbook's next step is to confirm the time only if the backup is over an hour old, so one who believed `status` skipped it. `unfence` then refused, and no harm was done.
The same output blamed each order in flight on a call or an incident, though all of them waited for the fence.

`status` now gives neither an age nor a cause of delay for a halted cell, and `restore` says when the time needs confirming.
We did not have `restore` confirm it. Its clock may be one of those in question, and the operator's word is there as a second witness.

Tests: `TestAHaltedCellDoesNotPassItsBackupOffAsFresh` and `TestAHaltedCellBlamesNothingButItsHalt`.
