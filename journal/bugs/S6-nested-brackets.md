# S6. Nested brackets took gigabytes

**Showed.** `nested-body-takes-gigabytes.py`. 200 bodies of 64 KB, each a run of `[`, took a replica to 4,531 MiB.

**Cause.** The pharmacy validated a body with a recursive parser, and the gate does not count stacks.

**Fix.** It validates with `strictjson.Check`, which tests the depth first. The peak is now 96 MiB.

**Test.** `TestABodyOfNothingButBracketsIsRefusedWithoutADeepStack`.

**Cost.** A body that is not UTF-8 gets a 400 that names `body`, and not the field.

**Reviewed.** A second model gave the FHIR door 9,000 nested brackets. It refuses them, in time that is now paid for
([N14](N14-many-parts-unpaid.md)).
