# K6. A JWT with no hospitals claim opens every hospital of its issuer

**Fixed.** The manual admitted it, and an independent test of a0470668 showed it: a provider called the claim `facilities`, and a user of one hospital read and cancelled at another.

**Fix.** Silence opens a hospital only if the table has just one, or if the operator writes `hospitals_claim = "*"`. A table with `hospitals = ["*"]` counts as several, since that is the most that a token may get, and the worst case.
To refuse such a table instead would stop a replica at its upgrade, also where the provider does send the claim. `upgrade --check` has a note for each table that this changes.

**Test.** `TestAJWTThatClaimsNoHospitalOpensSeveralOnlyOnTheOperatorsWord`.
