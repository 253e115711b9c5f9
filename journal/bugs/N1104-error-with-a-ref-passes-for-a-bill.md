# N1104. An error with a `ref` of its own passed for a bill

**Found by** an independent model's test of the clients and connectors.

**Showed.** A billing or register error that followed a good reply, and had its own `ref`, raised a false `performed_twice`.

**Cause.** A receipt needs only a `ref`. So the same error as a call's *first* answer was worse: its order was acknowledged with no bill.

**Fix.** The pharmacy's `Screen` takes a receipt with no `entry` for a bad reply if it reports an error. A mapping already knew the usual ways to say so, and both now ask package `apierror`. It needs no raise.

**The first fix** took a mapping's test as it was. A model that tested it showed that `"error": {"code": 0, "message": ""}` then put every bill in doubt, and only a mapping can overrule that. A code of zero, or members that are all blank, now mean no error.

**Elsewhere.** The cabinet's and the formulary's replies need fields that an error lacks.

**Cost.** A billing system that puts a mere warning under `error` now leaves those bills in doubt.

**Test.** `TestAnErrorNeverReachesTheCellAsAReceipt`.
