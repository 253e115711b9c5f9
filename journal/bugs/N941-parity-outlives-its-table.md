# N941. A parity can outlive its table

**Found** by CI, as a chance failure of `TestEachTableHasItsParityAndLeavesNoneBehind`.

**Showed.** A `.parity` file was left with no table. It showed once more in 192 runs of that test. No data is harmed.

**Cause.** By reading. [B30](B30-power-cut-takes-the-parity.md)'s fix writes a missing parity again, and then deletes it if the table has gone. But a table's removal takes its parity first. If both steps of the renewal fall between the removal's two, the new parity stays.

**Fix.** A table is removed before its parity. So a renewal either writes before the parity's removal, or finds the table gone afterwards. A start and a scrub delete any parity that a crash between the two steps has left.

**Cost.** None.

**Test.** `TestAStartDeletesAParityWhoseTableHasGone` failed before. No test forces the race itself. The test that met it has since passed 96 runs of 96, which alone would prove little.
