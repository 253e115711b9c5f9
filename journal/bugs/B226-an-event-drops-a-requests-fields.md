# B226. An event drops a request's `kind`, `at` and `id`

**Found** by an independent test of a0470668.

**Showed** in an application with `App.Event`. The event had the library's values under those names, and the request's nowhere.

**Cause** Only a record's names were reserved.

**Fix** With `App.Event`, an event's names are reserved too, so such a program does not start.

**Test** `TestARequestsFieldCannotBeNamedLikeOneOfItsEvents`.
