# N31. Evidence for a hospital in a dead cell kept `reconcile` from voiding any call

**Showed.** In a review of [R8](R8-dead-cell-stops-reconcile.md). A hospital's calls keep their ids when it moves. If its new cell was down, the evidence about one
could not be delivered, and no call of any hospital was settled as never performed.

**Cause.** Evidence goes before the voids, since it may show that a call must not be made again, and any failure to deliver it ended the command.

**Fix.** Such a failure holds back only that hospital's voids. The command settles the others, and then exits 1.

**Test.** `TestEvidenceThatIsNotTakenHoldsBackOnlyItsOwnHospitalsVoids`.

**Cost.** None. The voids still wait until that evidence has been tried for `--patience`.

**Reviewed.** A second model read it for a token that lacks the hospital, and for a full share of incidents, and found nothing.
