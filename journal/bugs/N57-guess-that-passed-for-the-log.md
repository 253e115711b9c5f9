# N57. The simulator's guess passed for a line of the system's log

**Showed.** Three fresh seeds failed with "the wrong guess at … has 2 incidents": 243178174451951, 243178174457941 and 260427213862364, all of
which fail at d00bb19. Each time a person had resolved a cabinet call wrongly. The shim heard the one reply twice, since it had also asked
settle, and reported the copy as unasked. That report can reach the log first, and then raises `performed_twice` beside `different_reply`.

**Cause.** At first any resolution stood for a first reply. [N46](N46-replies-after-a-resolution.md) mended that for resolutions whose refs begin with
`manual:`. But the simulator's person wrote the ref `guess`, as anybody can who posts a resolution directly. The cell took that for a line of the
log, and the one true reply for a second dose.

**Fix.** A resolution says whether its reply is copied from the system's log (`logged`), and only `reconcile` says so. No ref decides that any more.
A logged reply's ref is now also held against a later reply's, so a second dose that differs in nothing else is counted at once.

**Test.** `TestACopyThatOvertakesItsReplyIsNoSecondDoseAfterAWrongGuess`, `TestAReplyThatDiffersFromTheLoggedOneOnlyInItsRefIsASecondDose` and
`TestOnlyAReplyThatIsCopiedFromTheLogSaysSo`. The simulator's person writes marked and unmarked refs, with the same random draws. The three seeds pass,
and so they do with every ref unmarked.

**Cost.** A new member in the API's resolution, and a new field in `Resolve` and `Settled`. An older replica refuses the member, so `reconcile` must be of the
replicas' build. A resolution that was made before this change, or posted without `logged`, is a person's word: a second reply that comes alone then raises
`different_reply`, and its dose counts once `reconcile` has read the log.

**Tests replaced.** `TestAGuessDoesNotPassForALineOfTheSystemsLog` demanded that the simulator mark every guess, which hid the bug. It is gone.
`TestAReplyThatDiffersFromTheLoggedOneIsASecondDoseThoughItComesFirst` now says that its resolution is logged, and expects what it did.

**Reviewed.** A second model read each use of `logged` and of a ref, and found no gap. The deleted test only constrained the simulator's person, who now writes more kinds of ref.

A third compared `pharmacysim/guesses.go` with its text at 89678f9. The draws and the 40% of guesses that say "void" are the same, and half of the others are now unmarked. The known bug's case is a row of the first test above.
