# A replica's heap on huge pages

**Problem.** With flat tasks, the function with the most time in an engine's profile was the prefetch itself: 2.7 µs of an order's 22.
**Wrong guess:** that a prefetch never waits. It does not wait for its line, but it does wait for the page tables to be walked, and in a virtual machine there are two sets of those.

A C program read 256 MB at random, twice in each way. All figures here are from a virtual machine (AMD EPYC) with a load of about 100 on its 32 cores.

| ns | Small pages | Huge pages |
| --- | --: | --: |
| A read that depends on the one before | 379, 430 | 202, 200 |
| A prefetch, with 400 instructions before the next | 222, 252 | 29, 37 |
| A prefetch in a loop of nothing else | 10, 12 | 3, 3 |
| The first touch of 4 KB | 3,189, 2,644 | 10,540, 490 |

So there are two cures, and we took both. `prefetch.Burst` gathers addresses and fetches them together. That helps everywhere, but only for reads that can be foreseen.
Huge pages help every read. This machine, like many, gives them only to memory that asks, and Go's heap does not ask.

Each line is a pair of runs of `unidose-lab engine steady --orders 1000000`, side by side.

| | On the loop, µs | Off it | MiB |
| --- | --- | --- | --- |
| Ask for the whole heap after each collection | 22.4 to 23.0 | the same | the same |
| The same, and have the kernel collapse each 2 MB at once | 21.0 to 17.4 | 5.4 to 6.7 | 713 to 783 |
| **Grow the heap at the start, ask for that, and empty it** | 21.1 to 18.9 | 5.0 to 4.8 | 698 to 709 |

The first gained nothing, because the tables that matter had been touched before they were asked for. The second gains most on the loop, but copies memory while the process runs, and
the collector's scavenger keeps breaking the pages up again. The third is what a system with huge pages set to `always` does anyway. Between 57% and 86% of the process was on huge pages.

Asking only for the large tables was not tried. The cores make no system calls, and much of what an order touches is in small allocations.

**The cost.** A real cell at 3,000 orders a second took 828 MiB and not 757, which is 14 MiB for each replica. That run was too starved to judge waits by.
The first touch of a huge page took 5 ms when the host had to find the memory too, and the kernel may first compact memory. Both happen only while the heap grows.
Setting `/sys/kernel/mm/transparent_hugepage/enabled` to `never` turns all this off.
