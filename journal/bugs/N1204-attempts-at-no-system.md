# N1204. `/v1/attempts` with no system said that no call had been made

**Found by** reading every parameter of every route, for [N1200](N1200-empty-patient-shows-a-whole-trail.md).

**Showed.** By the code, it answered 200 with no attempts, and the OpenAPI file called `system` optional.

**Cause.** Each call's system was compared with the empty name.

**Fix.** It gets 400.

**Cost.** None.

**Test.** `TestAttemptsAtNoSystemAreNotSaidToBeNone`.
