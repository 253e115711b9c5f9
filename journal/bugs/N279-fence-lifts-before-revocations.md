# N279. A revoked token works again between `unfence` and the runbook's next step

**Showed.** By reading: the runbook lifted the fence in step 4, and repeated revocations in step 6. Played on real processes, a token that had been revoked from a laptop in the lost time got 200 from all five replicas.

**Cause.** A replica gives its log what its own `tokens.toml` has, which hid this on one machine. Elsewhere that file may be as old as the disks.

**Fix.** Before it replays anything, `unfence` gives the cell every token, and every revocation of a token or a key, that its folder or another cell has. It stops if the cell does not take a revocation.
Tokens that were issued in the lost time come back too, or their senders would get 401. A cell whose list is full may decline those, which must not keep it fenced, so that only gets a line.

**Weighed.** Swapping the runbook's two steps needs no code, but a step that is forgotten at night would still fail open. Refusing to lift the fence while the stores differ only makes the operator type what the command can do itself.

**Left.** A revocation that only the lost disks and some third folder knew of can't be repeated from here. The help and the runbook say to use the folder in which they were last changed.

**Test.** `TestWhatWasRevokedInTheLostTimeIsRevokedAgainBeforeTheFenceIsLifted`. Without the fix: `a1: want 401, got 200`.

**Second review.** On real processes a second model issued and revoked tokens from another folder in the lost time, and then restored old disks, and in another run blank ones. After `unfence`, a token that was revoked
and one that was both issued and revoked got 401 from all five replicas, and a new one placed an order. While the cell was fenced, none could place one. Two cells and revoked keys were not tried. Nothing was found.
