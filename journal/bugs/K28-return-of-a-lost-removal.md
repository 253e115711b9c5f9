# K28. The return of a lost removal was not credited

**Found** as a known issue, and shown on real processes by an independent test of a0470668.

**Showed** when a removal was charged in the lost time, resent after the restore, and then returned. The patient stayed charged, with an `unknown_price` incident.

**Cause** The resent removal makes no call, so it had no price.

**Fix** The replay keeps a lost movement's logged requests beside its id, and the resend takes its price from the logged bill. With no such bill, nothing is credited, as before.

**Test** `TestALostRemovalsReturnIsCreditedAtThePriceThatBillingsLogShows`.
