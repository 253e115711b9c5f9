# N941. A parity can outlive its table

**Found** by CI, as a chance failure of `TestEachTableHasItsParityAndLeavesNoneBehind`.

**Showed.** A `.parity` file was left with no table. It showed once more in 192 runs of that test. No data is harmed.

**Cause.** By reading. [B30](B30-power-cut-takes-the-parity.md)'s fix writes a missing parity again, and then deletes it if the table has gone. But a table's removal takes its parity first. If both steps of the renewal fall between the removal's two, the new parity stays.

**Fix.** None yet: it is open. Remove the table before its parity, and have a start delete any parity with no table.

**Cost.** About 64 KiB of disk each time.

**Test.** `parity_outlives_its_table_test.go` is expected to fail. It shows that nothing deletes such a file.
