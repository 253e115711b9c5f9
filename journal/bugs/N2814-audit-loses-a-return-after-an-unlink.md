# N2814. The audit loses a return after an unlink

**Fixed.** Fresh seed 229150593193866, of the ward: "a read lacks a dose". The cell was right, and `audit` was wrong.

A dose was returned under a linked id, and the ids were then unlinked. Since N2830 the return stays with its dose. The audit still took it to be on the chart of the id that it named, both for a read and for a later order's limit.
Now a return counts for its dose once it has come, whatever id it names, which deletes a function. The check is as exact as before.
