# N3101. A move that was said to be undone was still offered

**Found by.** The simulator, under seed 231703759004788746.

**Showed.** Clocks jumped in the destination during a copy. `move` ended with "the move was undone", and a later move to another cell was refused, since the first was still under way.

**Cause.** A destination refuses a page as out of step if its own time is far ahead. After its last try the mover passed that on, which says that the move is undone, and nobody had undone it.

**Fix.** The mover undoes a move whose copy ends out of step, as it already did for a refused freeze.

**Test.** `TestAMoveWhosePagesAreRefusedIsUndone`, and that seed.
