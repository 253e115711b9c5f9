# N3162. A move lost the record of an order that had passed a bar

**Fixed.** Seed 158 of `--numbers` found it. [The cure for shared numbers](../what-a-number-names.md) had caused it, and no release had it.

**Showed.** Two patients' removals named an id that had no order. A third patient's order then took the id, and the hospital moved to a cell that had a copy of the bars. There the order's record gave 404, so its resend could have released a second dose.

**Cause.** A cell keeps, of two records with one id, the one that is kept for longer. It made one exception, for an order that carries the very cancellation which overtook it. An order that a bar lets pass carries none,
and the second bar had renewed the first up to a minute ahead. A sender's cancellation that took the bars' place was lost in the same way.

**Fix.** Whatever is not a bar takes the place of bars in a move, as it does in one cell. Bars take the place of nothing that is later than they are.

**Test.** `TestWhatTakesThePlaceOfABarMovesThoughTheOtherCellHasTheBar`, and the seed.
