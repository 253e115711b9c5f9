# F11. The console blamed the network for a halted cell

**Showed.** `console-blames-the-network-for-a-halt.py`. The whole cell waited for its operator, and the banner said that one replica was cut off.

**Cause.** The banner knew of a fence, and of no other halt.

**Fix.** Whenever the report has a halt, the banner says that the whole cell is halted, and why.

**Test.** `TestTheBannerOfAHaltedCellBlamesTheHaltAndNotTheNetwork`, which runs the page's scripts under `node`.

**Cost.** None.

**Reviewed.** A second engineer read the banner, ran no further case, and found nothing.

The reproduction held when this was fixed. Since [L1](L1-rules-that-never-return.md) was, its crash onto another build no longer halts the cell, so it gives no verdict. The test above plays its browser on every kind of halt.
