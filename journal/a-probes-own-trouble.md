# A probe's own trouble

## The problem

Probation was designed for one cabinet. Its one probe stands for every hospital, so whatever holds that order holds them all:
a dead cabinet ([B58](bugs/B58-one-cabinet-stops-all-controlled-doses.md)), a hung one ([B59](bugs/B59-hung-cabinet-takes-every-probe.md)), or a spent quota ([B60](bugs/B60-one-facilitys-refusals-stop-all.md)).

## Two promises conflict

One says that a register which is away gets one dose. The other says that an instance's trouble is only its own hospitals'.
Let the probe's cabinet die with its call out. That dose may have left. Nothing can be sent to the register until another has, so a well register and a hung one look alike.
To serve the other hospitals in the first case is to release a second dose in the second. A register that refuses one hospital, and one that refuses all, are alike in the same way.
So the least bound is one more dose for each such probe.

## The rule, from library 1

A task has *trouble of its own* if the instance at which it acts is stalled, or if the probed system refuses its tenant. A probe with such trouble holds back only the tasks that have it too.
Among those the old turns go on, with their doubling waits.

- *Stalled* is calls in doubt, with silence for a call's time or a bad last reply. An independent model showed that silence alone misses a gateway's maintenance page. We first thought of "on probation". But a restart of the cabinets' shim puts every instance on that, and then either none may probe or all may.
- A probe that is the first of its hospital to be refused does not yield. Otherwise a register that refuses everybody would get a dose from each hospital within seconds.
- With one cabinet and no refusals, nothing has changed.

| Option | Why not |
| --- | --- |
| At most N released doses may lack their entry, with no probation | A well cell at 3,000 orders a second has some 60 such doses, so N would be far above one. Doubts at a dead cabinet and refused entries never end, so one hospital would still use up any N, unless it were shared out. |
| Turns by hospital | A hung cabinet that serves 100 hospitals would take 100 turns. |
| No doubling of turns | A hung cabinet without `settle` would get a controlled dose for each turn, and its older orders would win every one. |

## What it costs

- A register that is away gets one more dose for each probe that yields. While it refuses everybody, a turn can release two doses where it released one.
- Other hospitals' controlled doses wait for up to `timing.call` when the probe's cabinet stops, and for one turn when the probe is its hospital's first refusal.
- A system that refuses everybody gets each new order's call, one at a time, and one retry a second for each hospital. It used to get one call a second. Billing still does, since its tasks need that time to be parked.

## What is left

If a probation begins before any of several refused hospitals has been tried, each of them costs a whole turn. An independent model failed 12 of 20 orders of another hospital with three such, and all with five.
To yield at every first refusal would mend that, and give a register that refuses everybody a dose from each hospital.

A register that refuses one station still costs that station's own hospital its turns. [A6](bugs/A6-restarted-register-is-never-asked.md) is not touched: there the probe's trouble is the register's.

Library 2 narrows [B60](bugs/B60-one-facilitys-refusals-stop-all.md). It also takes errors that void nothing for a hospital's own trouble ([N1106](bugs/N1106-one-facilitys-errors-stop-all.md)).
It was tried, and undone, for a cabinet that drops only some calls ([N1662](bugs/N1662-jammed-drawers-take-every-probe.md)), and for calls that the register drops ([N1660](bugs/N1660-dropped-probe-stops-all.md)).

## The simulator

In some runs one instance now hangs or dies for longer than the deadline, while shims are restarted cleanly. No other tenant's task may fail.
