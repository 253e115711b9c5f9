# N3023. CE was the last word on a message whose dose left

**Found** by an independent test of a0470668.

**Showed.** A message had a dose for now and one that was not due. It got AR and then CE, though the first had left.

**Cause.** Only a refused cancellation was let through to the second ACK.

**Fix.** A message of which a part is stored, and the rest refused for good, gets CA and then AE.

**Test.** `TestALateCancellationDoesNotKeepItsMessageFromCA`.
