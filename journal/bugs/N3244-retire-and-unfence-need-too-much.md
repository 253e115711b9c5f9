# N3244 and N3245. Two fixes made `retire` and `unfence` fail late

**Found** by an independent test of the fixes of B218 and K3.

**Showed** with a token that has only `admin`: `retire` moved every hospital, and then could not save the export (N3244). And `unfence` stopped for good if any REST mapping's file was missing (N3245).

**Cause** Each new step took for granted what it needed.

**Fix** `retire` reads a page of the export before it moves anything, and names the role `reading`. `unfence` takes a mapping that it can't read to send nothing that a line lacks, which counts more doses and never fewer.

**Test** `TestARetiredCellsExportTrailAndActsAreStillReadButNotByARevokedToken` has the first. The second has only the tester's script.
