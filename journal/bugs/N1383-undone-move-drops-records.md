# N1383. An undone `move --shorten-retention` made a later move drop records

**Found** by an independent model's third test of the operator's tools, on real processes.

**Showed.** Such a move was interrupted and undone. A move with no flag then exited 0, and a record that was promised for 7 days read 404.

**Cause.** The destination's cursor also passes the records that it drops, and the next move went on from there. A move at library 0 drops them likewise. And a run with no flag took up a stored move that had it.

**Fix.** Each move offers all the records before its freeze, and the destination passes over those that it has. Only a run that finds the hospital frozen goes on from the cursor.
A run with no flag first undoes a move that has it.

**Not chosen.** To reset the cursor in the engine, which would leave cells of libraries 0 and 1 as they were.

**Cost.** A move that is run again reads its records again, at about 11,000 a second, while the source serves.

**Test.** `TestAMoveBringsTheRecordsThatAnUnfinishedOneWasAllowedToDrop`.
