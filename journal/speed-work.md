# The speed work that waited two releases

After 3db4aa1d, about a hundred commits took one machine from 75,000 orders a second to 130,000. CI refused them over [N811](bugs/N811-time-ahead-at-one-seed.md) and [B2](bugs/B2-test-counts-the-clients-own-request.md),
though both faults were older. Independent tests had meanwhile found a hundred bugs in 3db4aa1d, so we went back to that and fixed bugs first.

That work was kept as a patch on 3db4aa1d, and has now been merged twice: with ecc3a521 and the engine's split, in 61 files, and then with format 13, in 21.

Its bug fixes were taken over, and are no longer in it: [N700](bugs/N700-killed-backup-blames-a-checkpoint.md), [N720](bugs/N720-replay-leaves-out-a-first-call.md), [N740](bugs/N740-jitter-keeps-an-overload-going.md)
and [N810](bugs/N810-late-lookup-splits-a-life.md).

It also has 18 scenarios for `outsider/`, with a rule for a shim's quorum and a way to step the wall clocks. Two of the checker's rules were narrowed there, and nobody has reviewed that.
Its last independent check did not pass, and five machines fell behind near their limit for a reason that was never found.

## Faults that merged with no conflict

| Merge | Fault |
| --- | --- |
| With ecc3a521 | The quick path for admissions had its own copy of the token check, and skipped a fix. |
| | `unfence` asked for all systems' attempts at once, which a fix refuses. |
| | It deleted functions that the reproductions use. |
| With the split | `earliestWindowStartMS` read a field that the split leaves empty. |
| With format 13 | A confirmed scan put a function in `Request.AnswerTo`, where the courier expects an errand. It compiled, and the first list would have crashed its replica. |
