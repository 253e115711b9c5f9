# S4. A forged page kept every replica from starting

**Showed** in `forged-page-keeps-every-replica-from-starting.py`. After a restart all five replicas exited, each time.

**Cause** The page had a parked order that could still fail, which no cell would park. A running engine and a restored one then treated it differently.

**Fix** That of [S3](S3-forged-page.md): the page is refused at the door. The engine also refuses a parked task that can fail.

**Test** `TestAnAdminsTokenCanForgeNoPartOfAMoveAndLeavesATrace` and `TestAParkedOrderThatCouldStillFailIsNotTaken`.

**Cost** That of S3.

**Reviewed.** A second model read it together with S3, and with parked tasks that have only committed, and found nothing.
