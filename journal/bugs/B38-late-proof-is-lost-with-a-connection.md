# B38. One reset connection lost a false void's late proof

**Found by** an independent model's test of the limits that the documents admitted.

**Showed.** A cabinet voided a call that was only slow. A second connection was then reset once, and the shim hung up the first. The late reply was never heard, so the second dose was not charted.

**Cause.** One failure of a new connection was taken to show that the system allows only one.

**Fix.** That now takes 16 failures with no reply on a new connection between them. It needs no raise.

**Cost.** A system that allows one connection waits about a second longer.

**Test.** `TestAVoidedCallDoesNotBlockASystemThatRefusesASecondConnection` demanded the hang-up after one failure. It now holds both that the connection is kept, and that it is given up in the end.

## A new connection that stays silent

That first fix left this case: silence on a new connection also ended the wait on the old one, if only that had had replies. A system that hangs and one that serves one connection at a time had looked alike.

**Fix.** They differ if they are asked. The shim now asks again, on the old connection, about a call that was answered there. It hangs up only if that is answered, and no other connection then answers for a call's time (`shim/blocking.go`). It needs no raise.

**Not chosen.** To go back to the old connection for new calls would never lose a proof. But after a proxy's reload it may lead to a controller that has been replaced, which would pass the quiz and void its successor's dose.

**Cost.** A system that serves one connection waits for one more `timing.call`. A system that refuses 16 connections in a row is still taken to allow only one, since the old one answers in either case.

**Tests.** `TestAVoidedCallIsListenedForThroughAHangOfItsSystem`. `TestAVoidedCallDoesNotBlockASystemThatServesOneConnectionAtATime` demanded the hang-up on silence alone, and now answers the question first.
