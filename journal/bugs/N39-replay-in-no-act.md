# N39. A replay was in no act until it lifted the fence

**Showed** in the review of [S10](S10-moves-and-vouches-are-acts.md). An admin's token began a replay in a cell that had never had an order, which fences it and lets the token write
records. `unidose acts` had nothing, though SECURITY.md says that it lists every command.

**Cause** Only the last step of `unfence` was an act, and a thief need not take that one.

**Fix** The first step of each run is an act too, with the homes that it brings. Only whoever took that step knows the run's number, which its pages must have.

**Test** `TestAReplayIsAnActFromItsFirstStep`.

**Cost** A new kind of act, `replay`.

**Reviewed.** A second model read the fix. The act has the token's own name, a resent first step is filed once, and the route for acts refuses this kind. No case was run.
