# N253. A backlog and the rounds behind it were limited apart, but add up

**Showed.** With real processes and a cabinet of 16 sockets, three hospitals filled the cabinet's allowance. Another then sent 62 orders for one bin, and all were admitted.
The last waited 17.6 s with no fault. After a pause of the cabinet for 14 s, 12 to 17 of them failed as `deadline`.

**Found by** the model that tested the core.

**Cause.** A backlog could take 40% of the deadline ([O1](O1-cabinet-called-late.md)), and a chain 42% ([N208](N208-waits-chain-through-a-bin.md)). But a chain's first call waits out the backlog,
and only then do its rounds begin. The same held for the line of `total`, and for a backlog at the formulary or the register.

**Fix.** The two share one budget, in `areTooManyRounds` (`internal/core/engine/backlog.go`). Whatever part of 45% of the deadline the longest backlog takes, the rounds lose that part of their own allowance.
With no backlog, the limits are as they were. A backlog counts for 40% at most, so a flood leaves other hospitals a ninth of the rounds' allowance. The rule reads only saved state, and adds none.

To take the backlog straight from the 42% would leave next to no round behind a flood. A budget of 48% was tried first, and had too little margin: on a very busy machine, 3 orders failed in one of three runs of the case above.

**Test.** `TestRoundsBehindABacklogFailNoOrderThoughAnOutageFollows` and `TestRoundsBehindABacklogAtASystemThatFewNeedFailNoOrderThoughAnOutageFollows` fail without the fix.
`TestAFewRoundsAreAdmittedBehindAnotherHospitalsFlood` and `TestAHotOrderedBinIsNotRefusedBehindAnotherHospitalsFlood` pass either way.
In the engine's rig, the peak with 400 orders a second on one bin met no 429 under either ordering, and with a stall of 4 s it met as many as before.
With real processes, in one run of the case above, 16 of the bin's orders were admitted before the pause and the rest got 429. All were dispensed, and the longest wait was 26.8 s.
The row `hot-bin` at 600 orders a second met no 429 before the fix or with it. Some runs of earlier drafts on a very busy machine did meet 429; in the one whose causes were read, all were `overload`, which this rule does not give.

**Cost.** Behind a backlog, rounds get 429 sooner. At the stand-ins' pace, a bin that goes one at a time takes about 27 orders behind one hospital's full flood, and about 12 behind that of many, where it took 64.
Some of those refused would have been served: the rule does not know how much of the backlog a chain's first call has already passed, nor whether its orders will need a register that has one.
As in O1, no rule at admission can foresee that a system, or the cell's own machine, will become much slower than it has been. Rounds behind a full backlog have a margin of about a tenth for that.

**Reviewed.** By a model that did not write the fix. The first two tests fail when the backlog is left out of the sum. In the first case, on real processes, no order failed, and the longest wait was 27.5 s.
In a like case with other traffic beside it, 9 orders failed with the backlog left out, and none with the fix. These met no 429 either way, in one run each: 300 orders a second under either ordering,
with 400 more on one ordered bin or with a pause of the cabinet for 14 s, and 55 at once for a bin that goes one at a time. In lanes, a flood at a narrow cabinet refused no other hospital's orders, though some came three at once for a patient.
The peak of 3,000 a second was not played.
