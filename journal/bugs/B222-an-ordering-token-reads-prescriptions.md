# B222. An ordering token reads prescriptions

**Found** by an independent test of a0470668.

**Showed** when a status dated 1970 changed nothing, and was answered with the patient, the drug and the reason of a hold.

**Cause** Every change was answered with the whole prescription. A link's answer likewise had all of a patient's ids.

**Fix** Without `reading`, the terms are shown only to one who sent terms for that patient and drug, and a reason only to one who sent it. A link shows only its two ids. FHIR answers a hold or a stop with the resource that it was sent, and the status that holds.

**Test** `TestAChangeShowsATokenThatMayNotReadNothingThatItDidNotSend`.
