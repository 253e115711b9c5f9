# N274. The shim hung up on the reply that proved a second dose

**Showed.** On real processes. An HTTP cabinet's `settle` was a plain look-up, so it said void of a call that took 5 s. The call was made again, and the first was then performed too.
The shim had closed that socket after 3 s, so two doses left and no incident was raised. With a call of 2 s there was one.

**Cause.** A connection kept one entry for a call and its questions, and the first answer deleted it. If the void came on the call's own connection, that one was owed nothing, and was closed once it had been replaced.
If it came on a later connection, the old one was kept for ten minutes, as promised. This is in the core, so `lines` and `mllp` had it too, after a silence had replaced their connection.

**Fix.** A call that was both made and settled on a connection stays `awaited` there for ten minutes after its first answer, whatever that said. Such calls count toward the bounds on held sockets and connections.
Connections that are owed nothing else are given up first, the oldest first.

**Weighed.** To leave the call among the unanswered is one line, but garbage would be blamed on it, a shim would wait for it before it stopped, and the end of its connection could pass for a restart.
To keep every old connection for ten minutes would let idle ones crowd out those that are owed something.

**Cost.** A system that serves one connection at a time would be blocked by the kept one. So if the current connection goes silent, and the last reply came on a replaced one, that one no longer waits for such calls.
Over HTTP that is not needed: a set of sockets ends by itself when its requests have their responses.

**Test.** `TestAVoidedCallsOwnReplyIsListenedForUntilItIsTenMinutesLate`, and the two after it for the bounds. On real processes the case now raises the incident, and the chart has both doses.

**A second model's review.** Mock cabinets over `lines` and `mllp` called a 14 s call void and then performed it, with and without a pause that replaced the connection. Each run raised the incident and charted both doses.
New orders flowed, and at most three sockets were open. The bound of 64 was not reached on real processes. A cabinet that refuses a second connection was locked out: see [N390](N390-kept-connection-locks-a-system-out.md).

**A suspicion that was not borne out.** Once, on a build with this fix, a cabinet stand-in was paused and resumed, and then stayed out of reach and never logged its call. No logs were kept.
A second model played 308 such pauses of 1 to 40 s, with and without `settle`. In 88 the shim was paused too, as in that run. Each time the cabinet was in use again within 3 s, and no call was lost.
A stand-in that had died while it was paused would look just like that run, but nothing shows that it did.
