# B60. A shared system's refusals of one hospital stopped all the others

**Found by** an independent model's test of the connectors.

**Showed.** A register answered 429 for one facility. Another hospital's controlled orders failed, 59 of 60, and the register was never asked about them. At a cabinet the others waited 20 s.

**Cause.** On probation each refusal rested the whole instance for a second, and the one call after that was the oldest, which was always a refused one. The refused hospital also won each turn to probe.

**Fix.** From library 1 the rest is the refused hospital's, and holds only calls that were refused themselves. A probe of a hospital that was being refused already [yields](../a-probes-own-trouble.md), and that page has the costs.
`once.ErrNotPerformed` and a repeatable call's errors go the same way.

**Not chosen.** If a refusal were no sign of an outage, a register that refuses everybody would hold no dose back.

**Tests.** `TestOthersAreServedWhileASharedSystemRefusesOneHospital`. `TestARegisterThatRefusesEveryHospitalGetsFewDoses` bounds the doses, as the simulator does in every run.

## Several hospitals that are refused for the first time

If the probation began first, each of them cost a turn, and three outlasted the deadline.

**Fix, in part.** From library 2 such a probe makes way at once for the hospital that the register served last, which is the best evidence that the cell has. That is one more dose in a probation, since that hospital is then either served or known to be refused.
`TestTheHospitalThatWasServedLastNeedNotWaitWhileTheRegisterRefusesOthersInTurn` shows it.

**Still open,** if that hospital is refused too, or has no controlled order. The untried hospitals then look alike, and only a dose can try one. With k of them refused, any order of trying needs k + 1 doses in the worst case,
and until the last it has seen just what a register that refuses everybody would show. So to serve the others within one deadline for any k is to give such a register a dose from every hospital within one deadline.
We keep the doubling turns. Two untried hospitals in each turn would reach k = 5, for twice the doses.

**Closed** in format 13 by [each hospital's own credit](../credit.md). `TestOthersAreServedWhileTheRegisterRefusesSeveralHospitals` took the place of the reproduction.
