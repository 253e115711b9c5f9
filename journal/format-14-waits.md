# The fixes of format 14 wait in a bundle

The product here is still a0470668, with all its bugs. The fixes of about a hundred are on the branch `format-14`, which is also in [`format-14.bundle`](format-14.bundle).
They did not land, since two tests failed in their last whole run of CI, and another run would have taken 39 minutes.

## To take them up

```sh
git fetch journal/format-14.bundle format-14:format-14
git merge format-14
```

Then delete this page, its line in the index, and the bundle. Read `journal/landing-format-14.md` there, and its known issues.
**Land that before anything new,** and run the step `race` first.

## What CI said of 32c87f8e

Every step but `race` passed, the simulator's planted bugs too. In that step two tests of `e2e` failed.

Both had passed an hour before, so they fail only now and then.

- `TestARevokedReplicaKeyIsCutOffAndCannotForgeAReply` is N3313. A replica that restarts can dial a revoked key before it has read its revocations.
- `TestARestoredCellNeedsNoSpareAndASparesNewerDiskCanBePutBack` is N3312. The cell stayed fenced.

The branch has a fix for each after that commit, and both tests then passed four runs of four. N3312's cause is unconfirmed.
A third, `TestACellWithNoMajorityKnowsItsOperatorButNotARevokedOne`, later raced with its own replicas to delete their markers, and now tries again.
**No CI has run on those fixes,** and only a part of `e2e` has. They draw new seeds, and the draw before this one had two that failed.

## Why it was late

- The step `race` is the only one that runs all of `e2e`. Its first result on the merged code came eight minutes before the last whole run had to start, so there was no green commit to fall back on.
- Eight builders and testers kept the machine too busy for a whole run in the middle. Merging fewer cures, and running CI on those, would have landed the worst.
- A whole run takes about 18 minutes for the simulations, 2 for `quick`, 14 for `race`, and 5 for the rest.
