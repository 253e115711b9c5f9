# N954. A lookup by the task's id took one call for another

**Found by** an independent model's test of the clients and connectors.

**Showed.** A payment's credit was lost, and its lookup by `{merchant}` and `{payment_id}` found the debit. It was `paid` with no credit.

**Cause.** The mapping's check took the task's id for enough, though a task may call one system twice.

**Fix.** With [B19](B19-lookup-finds-another-hospital.md), the mapping is refused if two calls have the same lookup and `when`, or if only one has such a lookup and both go to the same path.
To require `{call}` whenever there are two calls would refuse a sound pair such as `/debits/ID` and `/credits/ID`.

**Test.** `TestALookupMustNeitherFindItsTasksOtherCallNorPerformItsOwn` fails without the fix.

**Cost.** A new refusal. Two lookups that are worded differently, and yet find the same, rest on the operator's word.
