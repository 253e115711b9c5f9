# N46. Replies that followed a resolution were miscounted, both ways

**Showed.** In the engine's tests. A person resolved a call as performed, with a wrong count of the bin. Its one reply then came unasked, as it does on
a new connection or after ten minutes. That was taken for a second performance, and a dose that never left was charted. And two replies that differed
only in their refs, as billing's do, raised nothing if both came after a resolution.

**Cause.** A late reply that bore a person out left no trace. So the engine guessed that an unasked reply had followed one, and had no ref to hold it
against.

**Fix.** The first readable reply after such a resolution is stored beside the record, and expires with it (`keepHeard` in
`internal/core/engine/repeat.go`). Later ones are held against that. The resolution itself stands for a first reply only if it says that it is
from the system's log ([N57](N57-guess-that-passed-for-the-log.md)), or if another cell has relayed the reply as a second.

**Test.** `TestOneUnaskedReplyAndAPersonsWrongCountAreOneDose` and `TestTwoRepliesThatBothFollowAResolutionAreTwoPerformances`. The three tests after
them hold what must not change.

**Cost.** One more key on the disk for each such call. If a call that was resolved by hand was performed twice, and only the second reply ever comes,
the incident is `different_reply`, and the extra dose counts once `reconcile` has read the log. One reply can't tell that from a wrong count.

**Reviewed.** A second model read it against expiry, a move between the two replies, and a reply that can't be read, and found nothing. Nothing was run.
