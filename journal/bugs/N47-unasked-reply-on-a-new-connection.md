# N47. A shim dropped proof of a second dose in a quiet cell

**Showed.** By reading [C4](C4-second-mllp-ack.md), and then in the shim's tests. A reply that nobody had asked for was dropped if its connection had
yet to carry a call, which is when an interface engine delivers what it has queued. So was the third reply to a lone call, even if the second was only
a copy of the first.

**Cause.** The room for unasked replies belonged to a connection, and began at nothing.

**Fix.** It belongs to the shim, and begins full, at 1,024. Each call still gives back room for one, so neither repeating nor reconnecting floods the log.

**Test.** `TestUnaskedRepliesAreReportedOnANewConnectionUpToABoundThatEachCallRestores`.

**Cost.** None.

**Tests replaced.** `TestOfTwoRepliesToOneCallTheFirstStandsAndTheSecondIsOnlyEvidence` wanted a third reply dropped. The test above now holds the
bound, exactly.

**Reviewed.** A second model checked the replaced test. It demands of the first two replies all that it did, and the third was dropped only by the
bug. The new test lacked two parts of the bound, and now has them: calls save up no room beyond it, and reconnecting gives none back.

Another model read it and ran the two tests. The new one is as strict as the part that it replaces: it wants exactly 1,024 reports and then
exactly one for a call, and the old one still wants the first reply to stand.
