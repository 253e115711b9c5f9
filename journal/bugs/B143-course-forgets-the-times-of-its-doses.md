# B143. A course forgot the times of its doses

An independent test of a0470668 found it, on real processes.

**How it showed.** After five doses, a late removal, a longer `every_s` and four returns, a dose left 50 minutes after another under "every 6 hours". With all five returned, an order was `too_soon`.

**Cause.** A course kept four times, and let the oldest stand for the dropped ones. A late removal could be older than those, and a returned one stayed.

**Fix.** A course counts its dropped doses, and keeps a time that none of them is after. It also keeps 64 times, so that bound matters only once all of those have come off. It then errs towards `too_soon`, which a pharmacist can override. That costs up to 360 more bytes for each prescription.

**Test.** `TestACourseKnowsWhetherADoseIsNear` and `TestALateDoseHidesNoneThatACourseHasDropped`.
