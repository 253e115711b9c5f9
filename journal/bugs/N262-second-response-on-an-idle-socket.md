# N262. A second HTTP response on an idle socket was dropped, so its dose did not count

**Showed** with real processes. An HTTP cabinet performed one call twice, and sent two 200s with different refs on its socket, together or 5 ms apart. No incident was raised,
and the patient got 12 units against a limit of 8, in four runs of four.

**Found by** the tester of N257's fix.

**Cause.** Any byte on an idle socket was taken for its end, and the socket was closed unread. [N172](N172-socket-out-of-step.md) passed on a reply to the previous call only if the socket had taken another.

**Fix.** Before such a socket is closed, it is read for up to 0.2 s, and each reply to its previous call is passed on by N172's rule (`hangUp` in `connector/idle.go`). Anything else, such as a 408, ends it at once.
Nothing is written, and the keep-alive is noted before the read, as it was.

**Test.** `TestAnIdleSocketPassesOnOnlyRepliesToItsPreviousCallBeforeItEnds`, whose three cases with a reply fail without the fix. The tester's script then got one incident, and the next order was rejected with `dose_limit`.

**Cost.** A set whose idle socket gets such a reply, or part of a response, is replaced up to 0.2 s later. A socket that has been given up counts as hung up, even if it stays open as a canary:
a reply that comes on it later is not read, nor is one that takes over 0.2 s to arrive whole. Only `reconcile` finds those, as docs/promises.md says.
