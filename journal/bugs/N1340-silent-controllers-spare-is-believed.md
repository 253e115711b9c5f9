# N1340. The spare of a controller that fell silent was believed with no quiz

**Found by** an independent model's test of the core.

**Showed.** A cabinet released the first dose at its address, and lost its power, so its socket stayed open. The shim dialled again and reached a blank spare, whose void was believed. The dose left twice, with no incident.
So it did if the shim died with the controller, and with the first dose after an edit of `address`.

**Cause.** With no answered call there is no quiz. [B4](B4-replaced-controller-doubles-a-dose.md)'s fix then doubts a void only if a shim saw a connection end or a dial fail.

**Fix.** If the socket that took the call is still open, the shim says so with the void, and puts the question there too. From library 2 such a void is unproven, and so is each later one but that socket's own.
A controller that was only slow answers there, and needs nobody.

**Cost.** A first dose waits for a person if that one connection stays silent for good, or ends before it has answered.

**Tests.** `TestAVoidWithNoQuizIsCheckedOnTheSilentSocketThatTookTheCall` and `TestAControllerThatFellSilentAtItsFirstDoseIsKnownOnlyByItsSocket`.

**Still open.** A new shim has no such socket, and over `http` a socket takes no second question. Two runs then look alike: a shim dies with its first call unwritten, or it dies with the controller that performed it.
The first is a plain crash of a shim, which must need nobody, and with thousands of instances most crashes would meet some first call. `testdata/known-bugs/calls/spare_at_a_first_dose_test.go` shows the second.

**Not chosen.** To quiz a new address with the old one's calls. An honest successor fails that just as its spare does.
