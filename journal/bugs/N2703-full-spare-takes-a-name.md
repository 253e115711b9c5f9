# N2703. A spare whose disk was full took a name

**Showed.** A spare with 8 MiB free was listed as ready, and was chosen before a sound one. It stopped at each start, and the cell had four replicas for a second `replace_after`.

**Cause.** An offer went by the holders alone.

**Fix.** A machine with no room to spare makes no offer. So `UnidoseNoSpareReady` fires before it is needed, and `status` says why.
A spare does not know how large its cell's state is. One that has room to spare, and too little for that, still takes a name.

**Test.** `TestASpareIsNotReadyWhileItsDiskIsFull`.
