# N2817. The simulator rolls a disk back to no backup

**Fixed, in the simulator.** A sweep of fresh seeds found it: 138207209121769 panicked.

**Cause.** The fault copies a disk, and rolls it back up to a second later. A replaced machine erased that disk in between, and its copies with it.

**Fix.** The fault then takes a new copy. No other seed's run changes. The seed is in `failed-seeds.txt`.
