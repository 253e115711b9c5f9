package engine

// No action log shows a cancellation, or a task that failed or was rejected before it acted. Its sender was
// told that it would never take effect. So once a fence is lifted, a new request that is dated before then
// is refused: it may be one of those.

// MayHaveEnded is the Why of such a refusal, which is TooOld.
const MayHaveEnded = "may_have_ended"
