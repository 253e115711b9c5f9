# N1053. A log with no usable time made expired doses count as today's

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** With `at_us` in milliseconds, quoted or left out, `unfence` rebuilt every order in the log that the cell lacked, and dated it now. A patient's next order was rejected for a dose that had long expired.

**Cause.** A time that did not parse was no time, and a line with no time was taken for recent.

**Fix.** A quoted time, or one with a fraction, is read. An act with no time, that the cell lacks, is a sign, unless its position shows that it came after the restored disks.
To leave out those with lower positions in silence would lose doses, since a cell that served before it was fenced has used the forgotten positions again.

**Cost.** With such logs, a cell on blank disks needs `--despite SYSTEM:untimed`.

**Test.** `TestAnExpiredDoseDoesNotCountAgainHoweverItsLinesAreDated`.
