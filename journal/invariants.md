# Asserting the cores' invariants

**The problem.** The cores keep many derived counts, and asserted almost nothing. A count that drifts shows much later, if at all, as
a stalled lane or as one replica that differs after a restart.

| Kind | When | Examples |
| --- | --- | --- |
| Cheap assertions | Always | A task fails only if it has changed nothing outside. Entries are applied in order, once committed. A shim forwards with no gap. |
| `Verify`, in each core | After every step in the cores' tests, and one flush in 16 in the simulator | Every total, share and lane equals a recount. Lanes are in position order. |

| 200 seeds, one run each on a busy machine | CPU, s |
| --- | --- |
| Before | 27.7 |
| With both kinds | 33.9 |

**A violation panics.** Every replica applies the same entry, so it may well stop all five. We accept that for a bug in the core, since
the alternative is a call that can't be taken back. We don't accept it for input, or for a mistake in the rules, so nothing that those decide
is asserted. The fuzz tests of commands, peers and shims run with `Verify` on.

**Rules could hide a panic**, because they call the engine's steps and may recover. So the engine also keeps the violation as its `Err`, which
stops the replica before any effect leaves it.

**`Verify` is a method and not a setting**, so the product has no switch for it and pays nothing.

Three planted bugs, one in each core, check that the assertions fire. Our first one for the shim, an epoch that outlives its
connection, was never caught: a second check closes the epoch in the same flush, so no invariant breaks. It does leave the calls awaited for longer, which
`TestAnEpochEndsWithItsBrokenConnection` catches. Writing the assertions also found [four real bugs](bugs.md#found-while-asserting-the-cores-invariants).
