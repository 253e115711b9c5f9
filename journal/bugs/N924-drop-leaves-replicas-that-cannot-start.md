# N924. `authority drop` passed though no replica could start again

**Found by** an independent model's test of the operator's tools.

**Showed.** The hosts got only each bundle's `keys` folder. All three steps passed, and at their next start all five replicas exited, with the advice to put back the very file that they had.

**Cause.** `switch` also signs `placement.json` again, which a replica reads only as it starts. `drop` looked only at certificates.

**Fix.** When asked for its keys, a replica reads that file, and says if its certificate's authority has not signed it. `drop` waits for that too. The error at a start names the bundle.

**Cost.** None. The field is left out unless it is true, so older commands still read the answer. A replica of an older build can't say, and is not waited for.

**Test.** `TestTheAuthorityRotatesUnderLoadOnHostsAndWaitsForEachOfThem`.
