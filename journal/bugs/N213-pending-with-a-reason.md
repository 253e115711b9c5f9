# N213. Under `total`, a pending record had a reason

**Showed.** An order that was decided, but waited for its turn to end, was answered 202 with `"state":"pending"` and `"reason":"not_on_formulary"`. Each such reason proved to be the final one.

**Found by** the model that checked the promises, with real processes.

**Cause.** The state was shown only once the order had ended, but the reason as soon as there was one.

**Fix.** Both are shown once it has ended.

**Test.** `TestAnOrderThatWaitsForItsTurnToEndShowsNoReasonYet` fails without the fix.

**Cost.** None.

**Reviewed.** A second model reran the first case on real processes, and saw the test fail with the fix taken out. That the FHIR and HL7 doors take the reason
from the same place was only read. Nothing was found.
