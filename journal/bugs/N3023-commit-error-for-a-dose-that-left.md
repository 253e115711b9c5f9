# N3023. CE was the last word on a message whose dose left

**Found** by an independent test of a0470668.

**Showed.** A message had a dose for now and one that was not due. It got AR and then CE, though the first had left.

**Cause.** Only a refused cancellation was let through to the second ACK.

**Fix.** A message of which a part is stored, and an order refused for good, gets its AE in place of any commit code.
The first fix gave CA and then AE. The outsider caught that, since CA promises that every order is stored.

**Test.** `TestALateCancellationDoesNotKeepItsMessageFromCA`.
