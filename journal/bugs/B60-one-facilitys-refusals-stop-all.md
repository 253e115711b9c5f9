# B60. A shared system's refusals of one hospital stopped all the others

**Found by** an independent model's test of the connectors.

**Showed.** A register answered 429 for one facility. Another hospital's controlled orders failed, 59 of 60, and the register was never asked about them. At a cabinet the others waited 20 s.

**Cause.** On probation each refusal rested the whole instance for a second, and the one call after that was the oldest, which was always a refused one. The refused hospital also won each turn to probe.

**Fix.** From library 1 the rest is the refused hospital's, and holds only calls that were refused themselves. A probe of a hospital that was being refused already [yields](../a-probes-own-trouble.md), and that page has the costs.
`once.ErrNotPerformed` and a repeatable call's errors go the same way.

**Not chosen.** If a refusal were no sign of an outage, a register that refuses everybody would hold no dose back.

**Tests.** `TestOthersAreServedWhileASharedSystemRefusesOneHospital`. `TestARegisterThatRefusesEveryHospitalGetsFewDoses` bounds the doses, since the simulator's count of a silent system's probes now leaves out refused ones.
