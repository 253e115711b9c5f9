# N6. A call that was dropped at its deadline counted as silence

**Showed.** By reading. An order met its deadline with its formulary call out, and a quiet formulary that had answered went on probation.

**Cause.** The call stayed among the unheard, and the engine no longer takes a dropped call's reply.

**Fix.** A call that is dropped before it is in doubt leaves that count.

**Test.** `TestACallThatWasDroppedAtItsDeadlineIsNoSignOfSilence`.

**Cost.** None.

**Reviewed.** A second model read it, and found nothing. Only a read-only call is ever dropped while it is out.
