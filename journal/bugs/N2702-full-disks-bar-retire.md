# N2702. Full disks in any cell barred `retire`

**Showed.** With cell b's disks full, `retire` of b failed, though that would have ended its hospitals' 429s. So did `retire` of c, which had cell a to go to.

**Cause.** To keep `balance` from giving such a cell a hospital, its reading was made an error. `retire` needs every cell's reading.

**Fix.** The reading says that the disks are full, and such a cell is left out of those that take hospitals. The second survey of each cell is gone.

**Test.** `TestACellWhoseDisksAreFullCanBeRetired`.
