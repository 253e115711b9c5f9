# N117. Runs of the independent check broke rules of time on starved cores

**Showed.** At 6b0b5d6, with the seed 140227, `foreign`, `foreign-bare`, `foreign-brief`, `foreign-total` and `retention` broke some of `fair-failure`, `finishes`, `recovery` and `load`.
`foreign-mixed` and `foreign-unfence` did not end in time. No rule about a doubled, lost or wrong dose was broken, though `foreign-bare` was too unfinished for five of those to be judged.

**Cause.** Most likely the machine. The whole test suite began on the same cores as these runs did, the load average was over 350, and in `foreign-total` the load sent its median order 27 s late.
Most of the orders that never ended there had got only 429 until their senders gave up. Some orders failed as `formulary_unavailable` while the formulary was only starved, which may be N93.

**Fix.** None. These runs show nothing either way about those rules. The same scenarios held at 89678f9, and the first four also at fc7ab43.

**Test.** `outsider/run foreign foreign-bare foreign-brief foreign-total foreign-mixed foreign-unfence retention --seed 140227`, on a quiet machine.

**Cost.** None.

**Replayed.** At 917abaa, with that seed on a quiet machine, six of the seven held. `foreign-unfence` had one order that never ended, which is N128.
