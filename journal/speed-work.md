# The speed work that has not landed

After 3db4aa1d, about a hundred commits took one machine from 75,000 orders a second to 130,000. CI refused them over [N811](bugs/N811-time-ahead-at-one-seed.md) and [B2](bugs/B2-test-counts-the-clients-own-request.md),
though both faults were older. Independent tests had meanwhile found a hundred bugs in 3db4aa1d, so we went back to that and fixed bugs first.

[`speed-work.patch`](speed-work.patch) has that work, with its own journal entries and measurements. It applies to 3db4aa1d, and leaves out the generated files:

```sh
git worktree add ../speed 3db4aa1d
git -C ../speed apply "$PWD/journal/speed-work.patch"
cd ../speed && go generate ./... && scripts/profile
```

Its bug fixes were taken over, and are no longer in it: [N700](bugs/N700-killed-backup-blames-a-checkpoint.md), [N720](bugs/N720-replay-leaves-out-a-first-call.md), [N740](bugs/N740-jitter-keeps-an-overload-going.md)
and [N810](bugs/N810-late-lookup-splits-a-life.md). A few of their lines remain where speed work had changed the same place, in `lives.go`, the engine's `task.go` and the API's `backup.go`. Keep today's form of those.

It also has 18 scenarios for `outsider/`, with a rule for a shim's quorum and a way to step the wall clocks. Two of the checker's rules were narrowed there, and nobody has reviewed that.
Its last independent check did not pass, and five machines fell behind near their limit for a reason that was never found.
