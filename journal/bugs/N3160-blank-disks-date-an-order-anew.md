# N3160. Two blank disks had an order dated 8 s after its call to the formulary

**Fixed.** Seed 48271529920960 of `--prescribing` found it, and fails on a0470668 too.

**Showed.** A leader committed an order and was lost. Two disks were then wiped, one of which had acknowledged the order. The next leader dated it anew, and the audit said `wrong_admitted_at`.

**Cause.** A new leader [dates anew what three replicas got late](../dated-by-committers.md). A blank replica said that it had got nothing on time, and counted as one of those three.

**Fix.** A replica that is known to have lost entries claims that it got none late, as one that has restarted does. So a frozen leader's old date stands if two disks are lost just as it thaws, and no leader has seen the freeze.

**Test.** `TestReplicasThatHaveLostTheirDisksDateNoOrderAnew`, and the seed.
