# N1252. A name's entry that expired during a step of the clocks got every right order refused

**Found** by an independent model's test of the fixes to names and cancellations. No release has it.

**Showed.** All clocks are 30 minutes ahead for longer than the retention, and a cancellation with two numbers finds no order. Once the clocks are mended, a rightly dated order gets 422, as in [N710](N710-probes-before-a-forgotten-date.md).

**Cause.** The cell dates a name's entry by its own time, as it does an overtaking cancellation. But only the cancellation's date was kept where a mended step lowers it.

**Fix.** `awaitExpiry` asks `isTaskless`, as `dateMS` does. An order that bears the name has its own record, whose date still counts. It costs nothing.

**Test.** `TestANameThatExpiredDuringAStepBarsNoRightDateOnceThatIsMended` fails without it.
