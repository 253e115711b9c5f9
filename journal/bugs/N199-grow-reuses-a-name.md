# N199. `grow` gave a retired cell's name to a new cell

**Showed.** A cell's hospitals were moved away, and it was taken out of `unidose.toml`. After a rolling restart of the shims, `grow` chose its name again. There was no fault, and every command exited 0.

- If the old cell was a founding one, the new one served its founding hospitals, with no records, beside their true owner. A resend was released a second time.
- If it had been grown, a move out of the new one passed over as many slots as had been copied from the old. 10 of 13 acknowledged records were lost, and a resend was released again.

**Found by** the model that tested the operator's tools, with real processes.

**Cause.** The placement, a move's cursors and the action logs know a cell by its name alone, and `grow` took any name that the file lacked. The shims would have fenced the new cell, but one that started while the file lacked a cell forgot it.

**Fix.** No name is given twice. Whenever keys are issued, the names of the cells go into `keys/cell-names`, and `grow` passes over those and the founding ones. A shim also keeps its memory of a cell that its file lacks, so it is still a witness if that name is put back by hand.

**Test.** `TestANewCellNeverGetsTheNameOfOneThatWasRetired`, `TestAFoundingCellsNameIsKnownThoughTheFolderHasNoListOfNames` and `TestAShimStillRemembersACellThatItsConfigurationLackedAtOneStart`. Each fails without the fix.
The testing model's script now shows one release and no missing record, in both cases.

**Cost.** One more file beside the authority's key. A `grow` that is interrupted and run again may skip a name.

**Reviewed.** A second model saw the three tests fail without the fix, and reran both first cases with real processes: one release, and no missing record. The testing model also restarted the shims twice while the file lacked a cell,
and put the cell back by hand while they ran. On its own disks it served, and on empty ones it was fenced, and released nothing twice after `unfence`. The list of names outlived `keys --revoke`, and a cell that was grown
and taken out without ever running did not give up its name. The new cell answers 503 for a founding hospital of the retired one, and does not redirect to its owner. By reading, a grown cell that an earlier build retired is in no list.
