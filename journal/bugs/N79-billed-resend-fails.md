# N79. A resend was answered `failed` because its bill had been found

**Showed.** The test of [N48](N48-resend-in-flight-repeats-a-release.md) asserted it. A replay's logs were not whole, and a forgotten order was resent. `reconcile` found its bill
before its release, and the resend ended as `failed`. That says that no dose left, so the ward would have ordered another.

**Cause.** The engine had no reply to give the cabinet call, and did not know that a bill proves a release.

**Fix.** The engine now knows `Recovery.Follows`. The call that must have come before the logged one is in doubt, as performed, under the forgotten history's id. Its own log then settles it.
An application that does not declare `Follows` has no such proof: see [N107](N107-resend-fails-with-no-follows.md).

**Test.** `TestAResendInFlightNeitherReleasesNorFailsOnceALogShowsItsBill`.

**Cost.** The order holds up its bin until the cabinet's log is reconciled.

**Tests replaced.** `TestAResendInFlightReleasesNothingOnceALogShowsItsBill` wanted the false answer. The new one still wants nothing sent to the cabinet, and now nothing to billing.

**Reviewed.** A second model showed the bill while the resend's own attempt was out, with an earlier dose in the chart, and to an application with no `Follows`. Each broke it, and is fixed:
[N105](N105-void-attempt-repeats-a-billed-release.md), [N106](N106-billed-resend-has-a-wrong-total.md) and [N107](N107-resend-fails-with-no-follows.md). The replaced test is stricter than the old one.
