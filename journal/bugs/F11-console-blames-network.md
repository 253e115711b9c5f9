# F11. The console blamed the network for a halted cell

**Showed.** `console-blames-the-network-for-a-halt.py`. The whole cell waited for its operator, and the banner said that one replica was cut off.

**Cause.** The banner knew of a fence, and of no other halt.

**Fix.** Whenever the report has a halt, the banner says that the whole cell is halted, and why.

**Test.** `TestTheBannerOfAHaltedCellBlamesTheHaltAndNotTheNetwork`, which runs the page's scripts under `node`.

**Cost.** None.

**Reviewed.** A second model read the banner, ran no further case, and found nothing.

The reproduction held when this was fixed. Since [L1](L1-rules-that-never-return.md) was, its crash onto another build no longer halts the cell, so it gives no verdict.

**Ported.** In a copy of the reproduction, the machines also reboot and lose their `builds/` folders before they start on the other build, which still halts the cell for `build`.
Nothing else differs. At 89678f9 that copy holds: "The whole of cell a is halted". With only this fix taken out of main.js it fails: "a1 is still recovering. … The cell may be working without it."

A third model tried the other reasons for which a replica does not serve, and found [N136](N136-console-blames-the-network-again.md).
