# N1420. One hospital's waiting orders got every other hospital 429

**Found by** an independent model's test of the core.

**Showed.** A hospital's own formulary and cabinet were away, and 500 of its orders were admitted. The formulary came back first, with 60 KB for each.
Another hospital, whose systems were well, then got 429 `cell_full` for 27 s: 53 of its 61 orders.

**Cause.** The fix of [B69](B69-full-cell-passes-a-gibibyte.md) admits by an instance's recent replies, and so takes it that stranded orders stay within half of the bytes.
Longer replies took them past the whole, and nothing was free for anybody.

**Fix.** For a tenant whose instances are all in reach, the stranded tenants count for at most their half (`placesFor` in `engine/weight.go`). They themselves still go by the whole weight.
The engine keeps the weight of the tenants that are served, and not the excess of the others. That excess can come within one tick, and a count of it would be too late for that tick.

With that alone, a rerun on real processes still had one 429, at the deadline. A failed order stays for up to half a second more, and was then no longer stranded. Under `lanes` it now weighs nothing.
Three more reruns had no 429. The two at a load of about 200 had some 503s, which we did not trace. The third, at about 90, dispensed all 52 orders.

**Not chosen.** A few places for each hospital whatever the weight would bound nothing, since there may be thousands of hospitals. A cap for each hospital would miss an instance that has fifty.

**Tests.** `TestRepliesThatOutgrowAnAbsentInstancesShareGetOnlyItsHospitalsRefused`, `TestOrdersWithLongRepliesGetNoOtherHospitalRefusedAsTheyFail` and `TestOtherHospitalsKeepToTheirHalfOfTheBytesBesideOneThatHasOutgrownIts` fail without it.

**Cost.** A field in the state, and up to 12 MiB of other hospitals' orders beside such an excess. It waits for `upgrade`, as the count of bytes does.
What is left is [N1422](N1422-long-replies-after-an-outage.md).
