# B119. After an outage of 6,100 cabinets, a starved cell stayed stalled

**Found** by an independent model's use of the product. Everything shared two cores, orders came at 300 a second, and all cabinets hung for 40 s.
Once they were back, no dose left for 95 s.

**A wrong guess.** The shim's copies of its reports were suspected, as they go to one replica after another. They were under a tenth of the profile.

**Cause.** Ticks were four fifths of the engines' time. Each looked at every call in doubt, every waiting task, every tenant and, five times, every instance.
They come ten times a second however far behind the engines are. Once one took over 100 ms of a starved thread, the backlog of ticks only grew, and the news of the return lay behind it.

**Fix.** `internal/core/engine/rota.go`. It goes by replicated state, and changes nothing while fewer than 128 calls wait for instances that are out of reach.

- The doubts of such an instance are looked at in one counting tick of up to ten. So are the tasks that they hold up. An epoch that opens still asks at once.
- A lagging tick looks only at deadlines. The others come only as fast as three replicas apply them, so the cell sets their pace.

The first alone took ticks from 43% of the profile to 18%. What was left was the passes over the instances.

| On two cores of a quiet machine | Longest time with no dose, s | Of 21,600 orders, unfinished | Term |
| --- | --- | --- | --- |
| Before | 32 | 6,775 | 10 |
| With a rota from 512 calls | 2, 4, 7 | 20, 68, 680 | 2, 3, 5 |
| From 128, and with [a quicker engine](../engine-among-instances.md) | 1, 1, 2, 3 | 0 | 1, 2, 2, 3 |

On a busy machine, where a replica got a sixth of a core, the first half of the fix alone still stalled for 111 s. The whole was not tried there.

**Not built.** Fewer ticks: a replica that has applied none lately stops serving, and nothing may be admitted by a stale time.

**Test.** `TestALargeOutageIsLookedAtInTurnsAndDelaysNoOtherInstance`.
