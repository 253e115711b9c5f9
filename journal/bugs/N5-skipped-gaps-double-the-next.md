# N5. Probes that skipped their gap still doubled the next

**Showed.** By reading. After a few probes whose tasks ended before any reply, a deferred system waited up to a minute for its next.

**Cause.** Every probe counted toward the doubling, though the gap is skipped while no call is in doubt.

**Fix.** Only a probe that has waited out its gap doubles the next.

**Test.** `TestProbesThatSkippedTheirGapDoNotLengthenTheNext`.

**Cost.** None.

**Reviewed.** A second model read it beside the other uses of the count of probes, and found nothing.
