# B135. Linked ids got two drugs that interact

An independent test of a0470668 found it, on real processes.

**How it showed.** Under `total`, two orders waited behind a new link. A repeat of another link gave only one of them the new links. One passed only with the link, the other only without, and both doses left.

**Cause.** As in B134: how far back a change went depended on the ids that it altered, but a task that read again took its whole standing.

**Fix.** No task takes a link once it has a position. See [the design](../one-place-for-each-change.md).

**Test.** `TestAnOrderGoesByTheLinksOfItsPositionWhateverComesLater`, and `TestFreshSeedsOfAWard`.
