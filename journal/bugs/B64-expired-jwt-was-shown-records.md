# B64. An expired JWT's waiting export was shown new records

**Found by** an independent model's test of tokens.

**Showed.** An export with `Prefer: wait=120` returned an order that was placed 10 s after its JWT had begun to get 401.

**Cause.** The cell bars a listed token by name at each read. It knows nothing of a JWT, which was checked only as the request came.

**Fix.** A JWT's grant carries its end, and `Service.ask`, which every read passes, looks at that after the wait. It goes by the same clocks and leeway as the door. So the wait for a patient's doses is covered too.

**Weighed, or tried and dropped.** An order that was admitted in time is still told its end: a 401 would say that nothing was admitted. Nor are a JWT's connections closed, since its renewal has the same name and uses them.

**Cost.** None.

**Test.** `TestAnExportThatWaitsShowsNothingOnceItsJWTHasExpired`.
