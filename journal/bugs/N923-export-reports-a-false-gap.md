# N923. `export` reported a gap though no order was missing

**Found by** two independent models' tests, of the operator's tools and of the core.

**Showed.** The slot after an archive's last line held the cancellation of an order that never came, and expired. `export --after` exited 1, and said that it was missing.

**Cause.** A page's `expired` was the newest expired slot of any kind, but exports pass over such cancellations, and most copies.

**Fix.** From library 1 each cohort counts its last slots that an export passes over, with copies and without, and the state joins those counts as cohorts expire. `expired` leaves them out.
A count of zero claims nothing, so older cohorts still report every gap. A cell that knows of a forgotten move takes each copy for one that it might have exported.

**Not chosen.** To go on from the slot that the command prints does not help if the cancellation comes after that export.

**Cost.** A few bytes in such cohorts. It holds for what is filed after `unidose upgrade`.

**Tests.** `TestExpiredCancellationsOfOrdersThatNeverCameAreNoGap` and `TestExpiredCopiesAreAGapOnlyWhereTheirOrdersEnded`.
