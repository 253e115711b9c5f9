# N2260. One order left once through each door

**Showed.** A hospital's HL7 site took ids from ORC-3, and its FHIR key was `PLAC` or unset. One order that came through both doors had two ids, and two doses. So did ORC-2 with `FILL`.
A cancellation through the other door was accepted, and the dose left.

**Cause.** Each door had its own key, and only the manual said that they must agree.

**Fix.** The door that goes by the placer's number [refuses](../one-key.md#two-doors-two-keys) while the other does not. When the other door's key is changed to agree, that counts as a change of this door's key too.
