# B92. A move to a cell that was gone could not be undone

**Found** by an independent model's test of moves, on real processes.

**Showed.** `move --undo` timed out on the lost destination, and a move to any other cell was refused for good.

**Cause.** The search for the hospital's owner began at the destination.

**Fix.** It begins at whichever other cell says that it owns the hospital. The source alone decides a move's fate. The destination is reported as not told. If no other cell claims the hospital, the search begins at the destination as before, so a move that was handed over is still finished.

**Cost.** An undo waits 2 s for each cell that is down and comes before the owner.

**Test.** `TestAMoveToACellThatIsGoneCanBeUndone`.
