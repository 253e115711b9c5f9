# N233. The Go client listed twice the doubts of a cell behind a balancer

**Showed.** Two cells had one doubt each. A client that was given only a balancer before the first got three, and no error. After a `grow`, it would have taken its three
entries for the three cells, and passed over the new one.

**Found by** the model that tested the fix for N218. Before that fix, it took a redirect.

**Cause.** The client knows a cell by its addresses, so the placement added the first cell again, under those of its replicas.

**Fix.** An answer at those routes names its cell. A second answer under one name is left out of the list, and is not counted as a cell.

**Test.** `TestACellThatIsKnownUnderTwoAddressesIsListedAndCountedOnce`. On real processes the client now lists two.

**Cost.** The new header `Unidose-Cell`. Such a cell is still asked twice.

**Reviewed.** A second model saw the test fail without the names, and reran the first case. With three real cells, and a balancer before one, two or all three of them, 48 of 48
lists had each doubt once. The client still compared counts, so it could pass over a cell that was added while another was retired: see [N243](N243-stale-folder-with-as-many-cells.md).
