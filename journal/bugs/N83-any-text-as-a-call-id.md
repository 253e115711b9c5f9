# N83. Evidence could put any text into an incident as its call's id

**Showed** in the [check of SECURITY.md](../stolen-secrets.md). Evidence whose call named a cell or an order of 60,000 letters, or with a terminal's escapes, raised an incident. A cell keeps all of its incidents in
memory and saves them each second, and `unidose incidents` prints their calls as they are. So a pharmacist's token could leave hundreds of megabytes there, or wipe the list's rows.

**Cause.** `IsCallID` asked only that no part of the id be empty.

**Fix.** Each part must be printable ASCII of at most 64 bytes, as in every id that a cell makes.

**Test.** `TestEvidenceOfACallThatNoCellCouldHaveNamedRaisesNothing`.

**Cost.** None.

**Reviewed.** A second model read the limits on the names of cells, hospitals and orders. None that a cell makes is refused.
