# N61. A burst that a narrow register would serve in time gets 429

**Showed.** In the check of the test that [N23](N23-flood-at-a-system-that-few-need.md) replaced. For 20 s a hospital offers twice what the register can take. Without that fix all 2,000 orders
are admitted, and none fails. With it 550 are refused, though nine in ten of the hospital's orders don't need the register.

**Cause.** A hospital's calls counted twice, as the queue and as its part of it. So a lone hospital was refused once the register's queue needed a third of the deadline, and
the cabinet's or the formulary's a sixth. The rest is the contract's own demand, as shown below.

**Fix.** Its part now counts for a sixth. At every system a lone hospital is admitted until the queue needs 34% of the deadline, and many hospitals until 40%. That doubles the
burst that a narrow cabinet or formulary takes. At the register it changes next to nothing.

**Why not more.** An outage shorter than half the deadline may fail no order. Say an order is admitted behind work that takes longer than the other half. Its system may go away in the
next moment, for just under half the deadline, and nothing at admission tells that run from one in which it stays. The order then waits out its deadline. So a cell that keeps
that promise must refuse some bursts that would have been served, and this one, whose queue comes to 20 s of 30, is among them. We tried it: with the refusals taken out, the test's
2,000 orders were all admitted, and an outage of 14.9 s at any of nine moments from the 15th second on failed 5 to 7 of them.

The register alone has a way out, which is to release controlled doses without waiting for room there. Hundreds of doses would then be out ahead of a register that may hang, so that is left undone.

**Test.** `TestABurstThatANarrowCabinetServesInNineSecondsIsNotRefused`. `burst_served_in_time_test.go` is the test that N23 replaced, unchanged, and is expected to fail.

**Cost.** Other hospitals' orders wait behind one flood for about 10 s, where it was 5 s.

**Still open:** a burst whose queue needs over a third of the deadline gets 429. Up to a half, that is the margin for other hospitals and for the recovery from an outage. Beyond, no fix is possible.

**Reviewed.** A second model checked the argument, and sees no fix left to try. The two runs are the same up to the admission, so one of them must get either a refusal or a failure,
and only the refusal can be sent again. The margin below a half is what lets other hospitals in behind a flood, and covers a turn that was guessed too short.

## A wider allowance, tried

We let likely work take 48% of the deadline, as possible work does, and then took both limits out. These are runs of the engine alone.

| Allowance | Admitted of the test's 2,000 | Of those, failed if an outage of 14.9 s follows | Admitted of 1,000 at a narrow cabinet | Then of 100 other hospitals |
| --- | --: | --: | --: | --: |
| 40%, as it is | 1,462 | 0 | 210 | 34 |
| 48% | 1,539 | 0 | 270 | 22 |
| None | 2,000 | 5 | 1,000 | 100, and 504 in all failed with no outage |

So the contract requires some of the test's refusals. The wider allowance leaves the test failing, and gives the burst a third of the room that other hospitals had. It was not kept.
