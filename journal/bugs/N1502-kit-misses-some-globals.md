# N1502. The test kit misses some global variables that differ between machines

**Found** by an independent model's test of the clients, and while fixing [N1501](N1501-kit-passes-what-a-call-set.md).

**Shows.** `oncetest.Run` passes rules that read a variable which `init` picks by ranging over a map. So it does if a function decodes its argument into the variable, and its caller read that from a file, or gave it both the bytes and the address.

**Cause.** The review lets `init` range over a map, and follows a value back only within one function. The simulator's replicas share a process, so it sees neither.

**Why it is open.** To refuse the range would also refuse an `init` that inverts or copies a table, which is honest and common, and which one of the kit's own tests has.
The second needs values to be followed from every caller, which was not tried. No reading of source finds every such case.

**Test.** `testdata/known-bugs/run N1502`.

**Fixed** by turning the question round: the kit names each global that it can't show to be constant, and follows no value. A variable is constant if only its declaration sets it,
no code takes its address, and each function that gets it by reference is either read and found not to change it, or is on a short list of the standard library's readers.
That took out the second review of set-up code, and its guess at which assignments feed a call. It costs an honest `init` one comment.
A write through a copied map or pointer still escapes, so the replicas' comparison of digests stays the last guard.
