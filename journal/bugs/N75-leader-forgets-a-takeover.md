# N75. A leader that had restarted said that there had been no takeover

**Showed** on review of [L1](L1-rules-that-never-return.md). Once its log had dropped the takeover, a leader that restarted or took a snapshot told its followers that
they need wait for none. One on the old build that lacked the takeover was then free to decide the entries that had been given away. The test shows the false
word. No wrong answer was made of it.

**Cause.** A log knew only of the takeovers that it had held since it started.

**Fix.** A log that starts from a checkpoint counts its base as a takeover of no entries. A follower then decides nothing until it has committed that far.

**Test.** `TestALeaderThatHasRestartedNamesNoTakeoverEarlierThanOneItMayHaveDropped`.

**Cost.** None.

**Reviewed.** A second model read the base against a restart, a snapshot, compaction at a change of build and entries that are overwritten. A follower that is behind the leader's base
gets a snapshot whether or not it applies, so the wait can't hold it for good. Nothing was found.
