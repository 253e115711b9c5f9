# B177. Three trusted replicas served nobody after two handovers

**Found by.** An independent test of a0470668.

**Showed.** a5 was down while two spares took names. Then a2 and a4 crashed, and a5 returned. There was no leader for as long as anyone watched.

**Cause.** A machine believed only the holders that it knew, or three machines. a5 knew neither spare as a holder.

**Fix.** Any one machine's word is enough. A spare's key is therefore as strong as a replica's, which `SECURITY.md` says. See [the design](../holders.md).

**Test.** `TestAReplicaThatMissedTwoHandoversServesWithTheTwoNewHolders`. Some of the simulator's storms with spares also end by demanding service of three holders alone.
