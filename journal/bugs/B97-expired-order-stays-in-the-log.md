# B97. An expired order stays in a quiet cell's log

**Open. Found** by an independent model that held clients' records against the promises, on real processes.

**Shows.** An expired record's bytes should leave the disk within one more retention. In 4 runs of 4, the patient's id was still in `log/` five retentions after the order ended.
In another run an order's id was in a `.log` file of `state/` too. The segments did go, and the record reads 404.
It takes a cell that writes under 24 MiB in a retention, such as one whose hospitals have left.

**Cause,** from reading. `trimLog` in internal/core/replica/trim.go trims by size alone, and keeps 24 MiB though no peer needs it.

**Tried.** No fix was tried.

**Left to try.** Trim by age too. The bytes must then also leave the files of `log/` and `state/`.

**Reproduction.** `testdata/known-bugs/run B97`. Its control shows only that the search can come up empty.
