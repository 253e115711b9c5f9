# N132. The refusal of an earlier format's disk named no way on

**Showed.** On starting this build on the disks of 4d6f7d2 and of 89678f9. Each replica exited, as did each shim that had a journal, and no file was changed. But the error only set two labels side by side.
The plain way to get past it is to empty the folders, and a cell that starts so has no witness, and releases each resent dose again.

**Cause.** The runbook's section was written after the error.

**Fix.** For another format, both errors say to keep the folder, and name that section.

**Test.** `TestADiskOfAnotherFormatIsRefusedAndLeftAsItIs` and `TestAJournalOfAnotherFormatIsRefused` ask for that too.

**Cost.** None.

**Reviewed.** A second model read both refusals, and the section that they name. The label's prefix ends in a comma, so format 1 does not pass for format 10. A shim's `memory` has no format, so a shim
with no journal is not refused.
