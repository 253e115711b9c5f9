# F7. The Go client said that a dispensed order was refused

**Showed.** `place-says-refused-for-a-dispensed-order.py`. A token was revoked while its order was in flight. The client's own resend got 401, and `Place` returned a `*Problem`, which means "not admitted".

**Cause.** Only a 202 counted as a sign of admission.

**Fix.** The client remembers whether any attempt had no answer, a 429, a 5xx or a hedge. After one, a 401 or 403 is a plain error, which says that the order's fate is unknown.

**Test.** `TestADenialIsAProblemOnlyIfNoEarlierAttemptCanHaveBeenAdmitted`.

**Cost.** None.

**Reviewed.** A second model read each way in which an attempt, a hedge or a stream's line can end, and whether a replica asks again by itself
before it says 401, and found nothing.

A third model found the same with a refusal as too far ahead: [N173](N173-too-early-though-dispensed.md).
