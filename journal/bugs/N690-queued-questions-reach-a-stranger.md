# N690. Questions that waited in a shim went to the instance's next address

**Showed.** On real processes, to a model that had not written [N572's fix](N572-successor-voids-an-old-doubt.md). At 100 orders a second a cabinet performed its calls and answered none for 14 s.
It was then given another controller's address. Over lines 46 doses left twice, over HTTP 111, and over MLLP 43. There was no incident.

**Cause.** The cell asked the stranger nothing but its quiz. But a shim asks only 16 suspect questions apart at a time, and keeps the rest in a queue. One that gets no byte twice goes with the calls.
Both kinds outlived the address, so the stranger called them void, and the cell had asked that shim for just that answer. The fix's own test had one doubt, and changed the address before it was asked about twice.
A controller that has hung for a while is the usual reason to replace one.

**Fix.** A shim that gives up an instance's connection for a new description also gives up the questions that have yet to leave. The cell asks again in the new epoch, once it may.

**Test.** `TestNoQuestionForOneAddressGoesToTheNext`. The same three runs then doubled nothing.
