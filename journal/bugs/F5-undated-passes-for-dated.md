# F5. An undated order passed for the resend of a dated one

**Showed.** `undated-order-passes-for-a-dated-one.py`. An undated HL7 order under the id of one from 12 hours before got AA, and released nothing.

**Cause.** A missing date matched any date.

**Fix.** That of [F1](F1-undated-resend.md). Dates are simply compared.

**Test.** `TestAnUndatedOrderDoesNotPassForADatedOne`,
`TestAFHIROrderIsOneOrderAtEveryReplicaAndDoor`, and `TestAnHL7OrFHIROrderWithNoDateIsRefusedEvenUnderADatedOnesID` in `interop/`.

**Cost.** That of F1.

**Reviewed.** The first tests had not been run on the old code. A second model added `TestAnUndatedOrderDoesNotPassForADatedOne`, which got AA
there and passes here.
