# N1385. A cell that was added never learned of earlier moves

**Found** by an independent model's third test of the operator's tools, on real processes.

**Showed.** A hospital moved from a to b, and c was added. With a down, c sent that hospital's orders to a.

**Cause.** Only `move` announced a home, to the cells that existed then.

**Fix.** As a replica of an added cell starts, it asks each other cell of its region which hospitals have moved there. Its cell learns those of which it knows nothing, and which it has never had.

**Not chosen.** To have `grow` tell it, which ends before the cell runs.

**Cost.** One question to each other cell at such a start, repeated while that cell is silent.

**Test.** `TestACellThatIsAddedLearnsOfEarlierMoves`.
