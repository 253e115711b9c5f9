# N927. `confirm-time` set a right cell back

**Found by** an independent model's test of the operator's tools.

**Showed.** After a freeze of 50 s the cell followed five right wall clocks. A confirmation that was 30 s old, as one typed to the minute is, set it back by 50 s.
A reboot then took those for time that had passed, and a second full dose left 2 s after the first, in a window of 50 s.

**Cause.** `Choose` allows that a typed time is five minutes off, and yet let it decide between two times that were 50 s apart.

**Fix.** From library 1, where two times are both within the allowance, nearness alone is not enough. The later must be the wall clocks', or be met within 10 s. The earlier must be both, since a typed time grows old. Otherwise the cell declines, and names the two.
That also ends the same mistake the other way: after a wrong step back, an old typed time confirmed the wrong clocks and silenced their alert.

**Failed.** The first rule never overruled wall clocks within the allowance. A scenario of the simulator showed the honest use that this lost: an exact time against clocks that had stepped back a minute.

**Not chosen.** To decline whenever two times are near would leave no way to confirm a short freeze but a new flag. To believe a time that meets the uptimes' exactly fails whenever the typist is as slow as the freeze was long.
To take the wall clocks' time without a word would age doses, with `--passed`, on the word of an operator who meant to deny that time.

**Cost.** Wall clocks that are under five minutes ahead can't be overruled, only mended. The cell serves meanwhile, and their step ages nothing. It waits for `unidose upgrade`.

**Tests.** `TestATypedTimeIsNoBetterThanFiveMinutes`, and `TestACellAtLibraryZeroTakesTheNearestTime` for a cell that has not been raised.

**The step was not shown.** The command said only that the cell had taken the time, so nobody saw that it had been set back. From library 2 the act records its step, and the command prints it.
`TestTheStepOfThisConfirmationIsShownIfTheCellRecordedIt` holds the words.
