# N196. `peak` and `retention` broke rules of time while other scenarios filled the cores

**Showed.** In the saved check at 7bf3d284, with each of the seeds 660622 and 667879. The host took 1 to 4% during these runs, but up to 477 threads were waiting for a core.

- `peak` broke `rate`: 1,511 and 1,162 orders ended a second, of 3,000. The cell answered 429, and every order ended. None failed.
- `retention` broke `finishes`, for three orders each time. Each had been sent once, in the last fault, and had got no answer or been sent to the other cell. None is in the export or in any system's log.
  The ward never sent them again. It has 25 s to read back its orders, oldest first, and made only about 100 attempts a second, with about 12 of its 160 clients waiting for the cell. The cell answered each within 0.8 s.

**Cause.** Most likely the full cores, as in [N143](N143-check-on-stolen-cores.md). In `retention` it was the checker's own process that was slow.

**Fix.** None. No rule or scenario has changed.

**Test.** Each was played once more with its seed, `peak` alone and `retention` on eight cores of its own. All four held. They stand beside the first results, and not in their place.

**Cost.** None.
