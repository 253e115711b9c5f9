# R4. Plain `reconcile` failed an order whose dose had left

**Showed.** `stranded-call-voided-by-plain-reconcile.py`. Given the older of two rotated files, `reconcile` ended the order as `failed`.

**Cause.** It took the void line of one attempt as proof for a stranded call, which stood for all attempts.

**Fix.** The [replay](R1-replay.md) leaves no stranded call. It ignores void lines, and takes whichever attempt was performed. A doubt now always names one attempt.

**Test.** `TestAnOrderWhoseFirstAttemptWasVoidTakesItsSecond`.

**Cost.** As for R1.

**Reviewed.** A second model read which line the replay takes when several attempts or histories have one, and checked that the deleted tests of stranded calls have
counterparts. Nothing was found.
