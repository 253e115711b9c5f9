# N3021. An extra dose has no event

**Found** by an independent test of the work that followed a0470668.

**Showed** when a cabinet corrected a late `released: false` to `true` under the same `ref`. The chart had the dose, and no event did.

**Cause** A correction changed the incident and the chart, but an incident had only the event of its raising.

**Fix** An incident that first becomes an amendment later gets a second event. See [the design](../telling-an-incident.md).

**Test** `TestADoseThatACorrectionShowsIsToldInAnyCell`, and the simulator's followers.
