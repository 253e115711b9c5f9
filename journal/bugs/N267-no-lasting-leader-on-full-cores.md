# N267. Three replicas, one of them on a slow disk, had no lasting leader for 21 s while the cores were full

**Showed.** Once, in `slow-snapshot` at f69304b4, with the seed 605165. It broke the rule `slow`: none of the first 17 canaries was released in time. No order was lost or doubled.

After the leader and one more were killed, a1 was elected five times, and each time stepped down within about a second, as its quorum was not active. Each time the loop of a2, whose syncs took 0.3 s, had stalled
for 1.0 to 2.7 s, from the moment that the new leader's first entries came. No call reached the cabinet for 21 s, until the other two returned. It is not [N198](N198-second-snapshot-from-a-new-leader.md), since a2 took only one snapshot.

**Found by** the model that tested the promises.

**Cause.** Not established. Between 300 and 400 threads were ready to run on 32 cores, and the host took at most 1%. The slow replica runs under `strace`, so each of its system calls also waits for the tracer to get a core.
The stalls may therefore be starvation alone, as in [N196](N196-check-on-full-cores.md).

One thing in the product would lengthen them, though that was only read. Once a flush has lasted about 0.6 s, `syncNoteWhenStuck` syncs the note under a mutex. The loop then waits for that, and syncs the folder itself in `lastingNote.follow`.

**Fix.** None. No rule or scenario has changed.

**Test.** It was played twice more with the cores 45% busy, with that seed and the next, and once at 8b8df6bf with the seed 492543 and the cores 54% busy. All three held.
They stand beside the first result, and not in its place. It was not played again on full cores, and no test shows it.

**Cost.** None.
