# N199. `grow` gave a retired cell's name to a new cell

**Showed.** A cell's hospitals were moved away, and it was taken out of `unidose.toml`. After a rolling restart of the shims, `grow` chose its name again. There was no fault, and every command exited 0.

- If the old cell was a founding one, the new one served its founding hospitals, with no records, beside their true owner. A resend was released a second time.
- If it had been grown, a move out of the new one passed over as many slots as had been copied from the old. 10 of 13 acknowledged records were lost, and a resend was released again.

**Found by** the tester of the operator's tools, with real processes.

**Cause.** The placement, a move's cursors and the action logs know a cell by its name alone, and `grow` took any name that the file lacked. The shims would have fenced the new cell, but one that started while the file lacked a cell forgot it.

**Fix.** No name is given twice. Whenever keys are issued, the names of the cells go into `keys/cell-names`, and `grow` passes over those and the founding ones. A shim also keeps its memory of a cell that its file lacks, so it is still a witness if that name is put back by hand.

**Test.** `TestANewCellNeverGetsTheNameOfOneThatWasRetired`, `TestAFoundingCellsNameIsKnownThoughTheFolderHasNoListOfNames` and `TestAShimStillRemembersACellThatItsConfigurationLackedAtOneStart`. Each fails without the fix.
The tester's script now shows one release and no missing record, in both cases.

**Cost.** One more file beside the authority's key. A `grow` that is interrupted and run again may skip a name.
