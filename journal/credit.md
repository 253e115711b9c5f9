# Each hospital's own credit, in place of the probe's turn

## The problem

While the register was away, a cell let one controlled dose out, the probe, and held the rest until it was answered. That dose could be stuck for reasons of its own.
So the turn passed on, or yielded, by rules that guessed why: [probation](probation.md) and [a probe's own trouble](a-probes-own-trouble.md) have them.
The promise had seven exceptions, and seven bugs were open against it. N980 let too many doses out. A6, B60 and N1660 to N1663 let one hospital stop the others.

None came from a wrong guess that the register was away. All but N1663 came from one turn that every hospital shared, and from guessing who should have it.

## The rule

A *debt* is a dose that left while an instance was away, and still lacks its reply. A hospital with no debt may make one. One with k debts may make another
once its last is `timing.call` × 2^k old. Any fresh reply clears them all. Debts are counted from the live orders, so an empty bin or a void gives its credit back.
The bound depends on that hospital's open debts and nothing else. Package `engine/credit` has it.

An instance that is away still takes one call at a time. A call comes a tick later for each of its hospital's first two calls that were left unanswered, and for each of its cabinet's (`nextcall.go`).
N1663 needed one more saved count, of the calls whose orders wait on a doubt elsewhere (`places.go`).

## Options

140 hospitals ordered 1,260 controlled doses while the register hung for 45 s. It was then killed and started again. Each figure is of one run, on a busy machine.

| Option | Doses in the hang, with `settle` | Without | Next dose after the restart |
| --- | --: | --: | --- |
| The turn, at ecc3a521 | 33 | 32 | 3 s; 11 s without `settle` |
| Credit alone, first draft | 175 | no verdict | 3 s |
| Credit, with [a challenge for each connection](proof-of-a-void.md) | 30 | 175 | 2 s; 1 s |

- **An eighth exception.** Each of the last ones had bred a bug.
- **A fixed number of doses with no entry.** A well cell at the peak has some 60, so the number is large or caps throughput. And lost replies never end, so enough of them would stop a hospital until a person acted.

With 6,100 hospitals in debt and 67,100 orders held back, one engine's median tick took 2 µs, as it did with 61 hospitals. The tick at which all 6,100 came due, and called their cabinets, took 0.7 s on a machine that was five times overloaded.

## What it costs

- The bound is looser: 10 doses for each hospital in the first hour. Their entries are late, and not lost.
- A register without `settle` may lose every hospital's debts in a restart. Doses then wait for the next doubling, or for `reconcile`. The shim's news of a restart used to cut that wait short.
- A well cabinet that was itself left unanswered twice in the same outage ranks with a dead one.

## What failed

- The first draft ranked only cabinets, and brought back N1106. Hospitals must be ranked too.
- It asked only whether a hospital had been left unanswered, and not how often. One whose call was out as its shim closed the epoch then ranked with the hospital that caused that, and never got the place: 1 seed in 32 of `…ErrorsThatVoidNothing`.
- A call that its shim handed back unsent lost the place to the oldest order, a refused hospital's. The place is now offered then too.
- It did not count a call to a cabinet with `settle` as a debt to that cabinet. Recovery from a short silence then took 3.25 s, and not 1.15 s.
- The prototype looked at every held hospital each time that it chose a task, and at every debt for each new one. That is quadratic when 6,100 hospitals come due together.
  Now a hospital with no credit sleeps until its doubling, or until one of its own calls changes. A test holds that queue against a look at every task, and another counts the debts that a tick looks at: one.
- It also walked every old order at each tick for N1663's count. It now does so only while one of several instances has a call in doubt or voided.
- In the prototype a dose also waited for the register's one place to be free. With 140 hospitals' debts queued for that place, at 3 s each, only 158 doses left in the hang, and none after a hospital's second.
  So others' orders did use up a hospital's allowance. A dose now needs only its own credit, and a connection.
- A debt whose call was voided and made again in one entry came back to life. A hospital's closed debts are now dropped whenever it passes a point of no return.
- A challenge that a mute cabinet lost was repeated after 1 s, and then 2 s. `TestOrdersWaitLittleLongerThanTheirSystemIsMute` took 2.1 s against its limit of 2 s. It is now repeated within a quarter of `timing.call`.

## From format 12

A probe that is out becomes its hospital's debt, dated from its turn. Probes that had given up their turns were not recorded, and are no debts. Held orders were never saved as such, and find their lines when they are next run.

## Fault tests that were replaced

"Credit" is one dose for each hospital, and one more after 2, 6, 14… times `timing.call`.

| Test or rule | Old bound | New bound |
| --- | --- | --- |
| The engine's `probe_test.go` and `owntrouble_test.go`, and four tests of `probation_test.go` | One dose for the cell, and one for each turn or yield | `credit_test.go`: under 14 faults, and beside 20 other hospitals, each dose at the very tick of its doubling |
| `breaker/testdata/probes.txt`, on turns | Each turn lasts twice the last | `credit/credit_test.go`: the due tick for each set of debts |
| The simulator's `checkProbation` | One for the cell, and an allowance for each exception | Credit, with no allowance |
| `TestAHungRegisterGetsOneProbeHoweverLongItHangs` | 1 dose in 90 calls' time | `TestEachHospitalGetsOneMoreDoseAtEachDoubling…`: exactly 1 to 6 each, at each doubling in 126 |
| `TestARegisterThatRefusesEveryHospitalGetsFewDoses` | At most 6 in 20 s | `…GivesEachOnlyItsCredit`: exactly 1, 2 and 3 for each of 20 hospitals |
| `TestAStandbyShimDoesNotEndAProbation…` | Exactly 2 doses | Exactly 1, since the hung register answers no challenge |
| `…LostItsProbeHasRestarted` | Exactly 2 doses in 21 s | `…LostItsDebtsHasRestarted`: exactly 3 |
| `…LostItsProbeHasAnsweredAnotherCell` | None until another cell is answered | `TestAHospitalWhoseEntrysReplyWasLost…`: none for 6 s, and served by 9 s |
| `TestAProbeThatWaitsBehindAnEarlierOrderOfItsBin…` | Another hospital releases none | `TestADoseThatWaitsBehind…`: the same hospital keeps to its credit |
| `TestWithASystemHungOneDoseProbesItAndTheRestWait`, on real processes | 1 dose, with `settle` | `…EachHospitalReleasesOnlyItsCredit`: without `settle`, two hospitals each reach 2, and neither passes its credit. `reconcile` then ends every order. |
| The outsider's `held-back` | 1 dose for each cell, from 4 s into an outage | Credit for each hospital, counted from the outage's start |
| Five planted bugs in turns and yields | | Four in debts, doubling and whose credit is counted |
