# N272. A code of another system released our drug of the same code

**Showed.** `d0002^Morphine^RXNORM` released the formulary's d0002. So did a FHIR coding of any system, unless `fhir.drug_system` was set.

**Cause.** With no table of drugs, the system was never looked at.

**Fix.** One function judges every field that names a product: RXE-2, RXO-1, RXO-10, a site's own path, and FHIR's codings, contained or not. A code passes if it has no system, is a real NDC, or its system
is in the vocabulary's new `drug_systems`. `d0002^^NDC` was the same bug, and so was the prescriber's strength, which was believed of a product that only shared our code.
We weighed letting `L` and `99xxx` pass. They mean the sender's own codes, which need not be the formulary's, so they must be declared too. An HL7 alternate of another system is still passed over, since it chooses nothing.

**Test.** `TestACodeOfAnUndeclaredSystemIsRefusedInEveryFieldThatNamesAProduct`, and `TestACodeOfAnUndeclaredSystemIsRefused` in FHIR. The tests' usual messages had undeclared systems, and now have none, or ours.

**Cost.** A sender that names its system needs one setting.

**Second review.** A second model tried `L`, RxNorm and a system given only by its OID on real processes. Each new order was refused, a bare code passed, and the old orders got their records. The tests fail without the fix. The fix had broken the interop test of FHIR's 40 examples, and had hidden most of their dosages behind a refusal of their codes. That test now declares their systems, and keeps its checks.
