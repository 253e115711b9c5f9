# N1340. The spare of a controller that fell silent is believed with no quiz

**Found by** an independent model's test of the core.

**Showed.** A cabinet released the first dose at its address, and lost its power, so its socket stayed open. The shim dialled again and reached a blank spare, whose void was believed. The dose left twice, with no incident.
So it did if the shim died with the controller, and with the first dose after an edit of `address`.

**Cause.** With no answered call there is no quiz. [B4](B4-replaced-controller-doubles-a-dose.md)'s fix then doubts a void only if a shim saw a connection end or a dial fail.

**A fix that was taken out.** In ba09b614, if the socket that took the call was still open, the shim put the question there too, and only that socket's void counted. The first case then released one dose.
But a link that is cut may leave that one connection silent for good, and a controller that is power-cycled resets it. Both would have needed a person for a first dose, with the controller and its database whole.
An independent model's test of that fix showed the first, with a firewall that had forgotten an idle connection.

**Why there is no fix.** Take two runs. In one the link drops a first call and its connection, or the shim dies with the call unwritten. In the other the controller performs it, and gives way to a spare.
A shim reads the same bytes in both: nothing, and then a void from a controller that has performed nothing. The first is a fault that must need nobody, and with thousands of instances most crashes of a shim meet some first call.

**Not chosen.** To quiz a new address with the old one's calls. An honest successor fails that just as its spare does.

**Test.** `testdata/known-bugs/calls/spare_at_a_first_dose_test.go` is expected to fail.

**Closed** in format 13 by [proof of a void](../proof-of-a-void.md): a void with no proof is not believed. `TestASpareRepeatsNoFirstCall` took the place of the reproduction.
