# N1200. `/v1/trail?patient=` gave every patient's trail

**Found by** a review of [B44](B44-empty-filter-lists-everybody.md)'s fix, which had covered only the list of orders.

**Showed.** A script whose variable was unset got the whole hospital's trail as one patient's. So did `trail --patient ""`. `refusals --hospital ""` listed every hospital's, and `--token-file ""` acted under the deployment's own token.

**Cause.** A parameter could be empty unless its route said otherwise, and a command could not tell an empty flag from an absent one.

**Fix.** The default is turned round. Every route of the JSON door, an application's own too, refuses an empty parameter unless it is a cursor. Every command refuses a flag whose text is empty.

**Left as it is.** `/v1/doubts?system=` still means all. Every released Go client asks so, hospitals' programs are built on those, and each row names its system. The console's private route takes its page's empty search box. FHIR already refused empty filters.

**Cost.** The `trail` command of 3db4aa1d sends `patient=` when it is given none, and so gets 400 from a new replica.

**Test.** `TestOnlyACursorMayBeEmptyAtAnyRoute` walks the OpenAPI file. `TestAnEmptyFlagIsNotTakenForAnAbsentOne`.
