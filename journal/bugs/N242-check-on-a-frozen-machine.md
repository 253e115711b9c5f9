# N242. Six runs broke rules of time on a machine that was overloaded, and once frozen

**Showed.** In the saved check at 281c4a24, with the seed 209692. No dose was doubled, lost or wrong.

- `slow-return`, `barrage-total`, `barrage-bare-heavy` and `foreign-total-unordered` were running when the machine's wall clock stepped 27 s past its monotonic one. Each cell's time ran behind from then on.
- In `rot`, two replicas with damaged disks were not ready within 40 s. They were ready a few seconds later.
- In `foreign-brief`, three orders failed at their deadline of 30 s. Each had waited through two outages of 13 s, and the 8 s between those had not cleared its bin's backlog.

**Found by** the model that tested the promises.

**Cause.** The first four met wrong clocks on every machine at once, which [the promises](../../docs/guarantees.md#if-clocks-are-wrong) exclude. For the other two it was most likely the full cores and disk, as in [N196](N196-check-on-full-cores.md).
That was not shown. An order that waits through one outage after another can always be made to miss its deadline, but a faster cell would have cleared that backlog between these two.

**Fix.** None. No rule or scenario has changed.

**Test.** Each was played once more with its seed, three at a time, and held. Those runs stand beside the first results, and not in their place.

**Cost.** None.
