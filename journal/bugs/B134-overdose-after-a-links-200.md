# B134. An overdose left after a link's 200

An independent test of a0470668 found it, on real processes.

**How it showed.** With the cabinet away, a link got 202. It was sent again with a fresh `as_of` and got 200. The waiting order then left, and the patient had 16 against a limit of 8. A late report of an old discharge did the same.

**Cause.** A link was put back in time, as far as `lastSettled` allowed. That looked only at the ids whose dockets had changed. So the second change handed the order all the new links at its old position, where it missed a later dose and counted as settled.

**Fix.** A task keeps the standing of its own position, and the change is unsettled until that task has let go. See [the design](../one-place-for-each-change.md).

**Test.** `TestAnOrderGoesByTheLinksOfItsPositionWhateverComesLater`, and `TestFreshSeedsOfAWard`.
