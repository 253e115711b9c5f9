# N3061. After a restore, a resent order that was cancelled has a second event

**Promise.** The contract's §5: "A move or a restore may repeat one, always under the same `id`." The manual: "Each order has one event".

**How it shows.** A cancellation overtakes its order, and is in the backup. The order arrives in the lost time, and fails as `cancelled`. After the restore its sender resends it, and gets the same 424.
The reader gets a second `failed` event for that order, with another id. A ward's load met it in its first restore. With the order in the backup (`--control`) the id is kept.
The harm is small: a second notice that no dose left.

**a0470668** keeps the id.

**Cause.** With no answered call, an event's use is its task's admission number (`engine/events.go`, `events/use.go`), and the resend gets a new one.
K7's entry takes this for rare, since a restored cell refuses orders of the lost time. But `admit.go` lets in every one that has a cancellation (`MayHaveEnded && cancellation == nil`), so it happens to each of those.

**Fixed.** An independent test of that fix found it. Every task that fails now has its own date for its use, if it has one, since no replay rebuilds such a task. `TestAnOrderThatFailsAgainAfterARestoreHasTheSameEvent` shows it.
