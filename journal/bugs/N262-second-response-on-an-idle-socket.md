# N262. A second HTTP response on an idle socket was dropped, so its dose did not count

**Showed** with real processes. An HTTP cabinet performed one call twice, and sent two 200s with different refs on its socket, together or 5 ms apart. No incident was raised,
and the patient got 12 units against a limit of 8, in four runs of four.

**Found by** the model that tested N257's fix.

**Cause.** Any byte on an idle socket was taken for its end, and the socket was closed unread. [N172](N172-socket-out-of-step.md) passed on a reply to the previous call only if the socket had taken another.

**Fix.** Before such a socket is closed, it is read for up to 0.2 s, and each reply to its previous call is passed on by N172's rule (`hangUp` in `connector/idle.go`). Anything else, such as a 408, ends it at once.
Nothing is written, and the keep-alive is noted before the read, as it was.

**Test.** `TestAnIdleSocketPassesOnOnlyRepliesToItsPreviousCallBeforeItEnds`, whose three cases with a reply fail without the fix. The testing model's script then got one incident, and the next order was rejected with `dose_limit`.

**Cost.** A set whose idle socket gets such a reply, or part of a response, is replaced up to 0.2 s later. A socket that has been given up counts as hung up, even if it stays open as a canary:
a reply that comes on it later is not read, nor is one that takes over 0.2 s to arrive whole. Only `reconcile` finds those, as docs/promises.md says.

**Reviewed.** A second model saw the three cases fail without the fix, and the first case gave one incident and `dose_limit` in each of its three forms. Then 900 orders went to an HTTP cabinet, without TLS, that misbehaved on 36 of them in 12 ways.
All were dispensed, and no call was sent twice. Fifteen that were performed again had an incident, and the extra dose counted, whether its reply came plain, chunked, in pieces, with a third or before a 408. A copy of the first reply, a 408, garbage and half a status line raised none.
Two kinds still went unread, so that their doses did not count: a reply that took 0.5 s to arrive, and one behind a response that said `Connection: close`, at which the shim hangs up.
