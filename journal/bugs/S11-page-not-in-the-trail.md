# S11. A move's page showed patients' data that was not in their trail

**Showed** in `incidents-read-with-no-trail.py`.

**Cause** A page was noted only as a run of slots, and only if it had tasks. Incidents, parked orders and plain stored values have no slot.

**Fix** `notePage` notes each of those by its subject.

**Test** `TestAnAdminsTokenCanForgeNoPartOfAMoveAndLeavesATrace`.

**Cost** A move adds one event to the trail for each parked order, incident and plain value.

**Reviewed.** A second model held each part of a page against `notePage`, and found nothing.
