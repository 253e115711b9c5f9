# N840. A spare's log could void a released dose

**Found by** reading `reconcile`, in the search for [B4](B4-replaced-controller-doubles-a-dose.md)'s mistake elsewhere. It was shown in a test of the command's logic, and not on real processes.

**Cause.** A void line settled its doubt with no check of whose log it was. And an answered call that the log called void did not count as missing, so a failed quiz helped a spare's log to pass for whole.

**Fix.** At a system with `settle`, a void line is worth what an absence is: it needs `--void-absent` or `--guided`, and a log that has the answered calls as performed. It needs no raise.

**Cost.** A doubt whose void is logged, and never reaches a shim, now needs a restart of its system or `resolve`.

**Test.** `TestASparesLogVoidsNoDoubt`.
