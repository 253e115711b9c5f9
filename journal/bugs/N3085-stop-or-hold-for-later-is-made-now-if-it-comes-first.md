# N3085. A stop or a hold for later is made at once, if it comes before the terms

**Open.** An independent test found it.

**Promise.** Section 5: "A change that takes effect later is honoured then, or refused by name", and the same messages in any order give the same state.

**How it shows.** Lost doses, if two messages pass each other. A DC or an HD whose ORC-15 is tomorrow comes before its NW, and gets AA. The prescription is stopped for good, or held, from its arrival. Every run.

**a0470668.** Yes, as B168, in either order. The fix covers only one.

**Cause.** `merge` hands a status with no terms to `keepEarly`, before `weigh`, and that keeps no `Wording`.

**Fix to try.** Keep `TakesEffectNs` with the early mention, and weigh it in `judgeEarly`. Refuse an early hold for later.
