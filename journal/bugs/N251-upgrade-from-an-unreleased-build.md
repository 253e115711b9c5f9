# N251. A rolling upgrade from 281c4a24 marks the replica as diverged

**Showed.** On real processes, three times of three. The first replica that was upgraded from 281c4a24 to f69304b4 ended as diverged, and its folder had to be replaced. The other four served.
Between two builds of f69304b4 the same steps held. So did the full stop of "A build with other rules", in both directions, with 1,645 orders.

**Found by** the model that tested the operator's tools.

**Cause.** From reading: the engine's state gained fields between those commits, under the one format, 11.

**No bug in what is released.** 281c4a24 was a step on the way to format 11, and was never released. The last release, fb4d109, has format 10, whose disks and peers are refused.
