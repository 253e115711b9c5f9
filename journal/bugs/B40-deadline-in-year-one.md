# B40. A bill's doubt had `resend_until` in the year 1

**Found by** an independent model's test of the operator's tools.

**Showed.** `GET /v1/doubts` had `"resend_until": "0001-01-01T00:00:00Z"`, so the console said of a released dose that its order might fail and need placing again.

**Cause.** The field was tagged `omitzero`, which segmentio's encoder ignores.

**Fix.** It is a pointer with `omitempty`. So is `demand` in the status, which showed a rate of 0 to tokens that may not see it. The other uses of `omitzero` go through `encoding/json` or TOML.

**Cost.** None.

**Test.** `TestADoubtWhoseTaskCannotFailShowsNoDeadline`.
