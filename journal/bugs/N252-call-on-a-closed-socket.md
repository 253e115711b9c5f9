# N252. After a short pause, an HTTP shim wrote calls on sockets that the server had closed

**Showed.** A healthy cabinet with no `settle` kept idle sockets for 2 s, and its shim was paused 15 times for 0.9 s. Of 1,409 orders, 17 were left in doubt for a person. None had reached the cabinet.

**Found by** the model that tested the doors and connectors, with real processes.

**Cause.** Only the goroutine that reads an idle socket noticed its end. When the process woke, a waiting call could reach the socket before that goroutine had run.

**Fix.** Before a socket takes a call, the kernel is asked whether the server has closed it. If so, no byte is written, and the call is handed back as any unsent one is.

**Test.** `TestASocketThatTheServerClosedDuringAPauseTakesNoCall` fails without the fix. In seven runs of the testing model's script, with 137 pauses and 13,204 orders, one order was left in doubt.

**Cost.** One more system call for each HTTP call.

**Still open:** that one order was not traced. By reading, a pause can leave a socket idle until the very moment when the server closes it, and the close is then still on its way when the call is written.
To go by the socket's age was weighed, and not built: a pause also lengthens the shim's estimate of the keep-alive, since it notices a close late, so that estimate must be mended first.
The kernel is asked only on Linux.

**Reviewed.** A model that did not write the fix saw its test fail without it. On real processes, with and without TLS, a server closed or reset its sockets during 54 pauses of the shim.
All 6,298 orders were dispensed, each once. Without the fix, 17 pauses with resets left 67 in doubt. The first case left 23 in doubt in 14 pauses without the fix, and still 2 in 44 pauses with it, on a very busy machine.
Those two never reached the cabinet, and were not traced. With no pauses there was none in 3,322 orders.

**The rest, fixed later.** The estimate of the keep-alive is now a lower bound that no pause can lengthen: a canary counts only for as long as it has been seen open, and a socket's end can only shorten it.
A socket that has been idle for seven eighths of that is renewed before it takes a call, on any system. `TestASocketThatHasBeenIdleForAllOfTheKeepAliveIsGivenNoCall` fails without either part.
It costs 16 looks at a canary each time that its age doubles. What is left is a pause between that check and the write, which no check can close.
