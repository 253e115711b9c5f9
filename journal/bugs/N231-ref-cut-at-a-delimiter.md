# N231. Over `mllp`, two refs were cut to the same text, and a second dose did not count

**Showed.** A cabinet's two ACKs for one call had the refs `CAB7^1001` and `CAB7^1002`, with the `^` not escaped. Both were read as `CAB7`, so no incident was raised, and
one dose counted of two. And `released` was taken at its word though OBX-11 said that it could not be obtained, or was wrong.

**Found by** the model that tested the fix for N207, which did not cause it.

**Cause.** A value was the first subcomponent of OBX-5. The rest, and OBX-11, were never read.

**Fix.** OBX-5 is read whole, except in a CWE or an ED, which have components. So an ST keeps all its text, and an NM or ID with further parts is unreadable. So is
a value whose OBX-11 is not empty, F or C.

**Test.** `TestAnObservationIsReadWholeOrNotAtAll`. On real processes the two refs now raise `performed_twice`, and two doses count.

**Cost.** A system that sent `Y^Yes` as an ID, or marked its values as preliminary, gave bad replies until N241 was fixed.

**Reviewed.** A second model saw the test fail without the fix, reran the first case, and played some thirty odd ACKs on real processes. A ref with `^`, `&`, `~` or `\` raised no
false incident, even after `reconcile`, and nor did a preliminary ACK that a final one followed. They found that the fix caused a bug: a second `PERFORMED` with another ref,
and with a declared value marked P or R, or given as `Y^Yes`, raised no incident, and its dose did not count (2 of 2; before the fix it did). And a person could void a call
whose only ACK gave `released` so. That is fixed: [N241](N241-preliminary-ack-proves-nothing.md).
