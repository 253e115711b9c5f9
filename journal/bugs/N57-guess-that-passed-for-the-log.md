# N57. The simulator's guess passed for a line of the system's log

**Showed.** Three fresh seeds failed with "the wrong guess at … has 2 incidents": 243178174451951, 243178174457941 and 260427213862364, all of
which fail at d00bb19. Each time a person had resolved a cabinet call wrongly. The shim heard the one reply twice, since it had also asked
settle, and reported the copy as unasked. That report can reach the log first, and then raises `performed_twice` beside `different_reply`.

**Cause.** At first the product was wrong, since any resolution stood for a first reply. [N46](N46-replies-after-a-resolution.md) mended that for
resolutions by hand, whose refs begin with `manual:`. But the simulator's person wrote the ref `guess`, which neither `unidose resolve` nor the console
can write. To the cell, that is a line of the log, followed by a reply with another ref: the very entries that a real second dose leaves, and that
`TestAReplyThatDiffersFromTheLoggedOneIsASecondDoseThoughItComesFirst` wants counted.

**Fix.** The simulator's person marks the ref as those tools do. The OpenAPI document now tells whoever posts a resolution directly to do the same.

**Test.** `TestAGuessDoesNotPassForALineOfTheSystemsLog`. `TestACopyThatOvertakesItsReplyIsNoSecondDoseAfterAWrongGuess` plays the seeds' order of
events in the engine. With this change alone all three seeds pass. The last was traced, and has the same events at that call, at the same times.

**Cost.** None. Somebody who posts a wrong reply under a ref of their own making can still, in this order of events, have a dose counted that never
left, with an incident that shows it. The cell can't tell that from a second dose, and to count it is the safer mistake.

**Tests replaced.** Only the ref in `internal/lab/pharmacysim/guesses.go`. The checks, the limits and the random draws are as they were.
`TestRepliesThatDifferOnlyInTheirRefsAreTwoPerformances` still has a ref that a person made up.

**Reviewed.** A second engineer checked that change. The command and the console do mark their refs, and no check became weaker. But the simulator no longer plays
a guess that is posted directly, so that case stays among the known bugs.

**Still open:** the case under **Cost**, which `unmarked_guess_test.go` shows. A resolution would have to say whether it comes from a log, and not leave that to its ref.
