# N2360. What followed a flood of garbage was left unread

**Found** by a new test of the shim's turns. ecc3a521 has it too.

**Showed.** A shim takes 64 unexpected lines from a connection in a turn, and asks for another. If the rest were already in its own buffer, the socket
was not readable, and the loop called nobody. Good replies behind the garbage then waited until the system next sent something, and their calls came into doubt.

**Fix.** `Socket.Again` counts as readable.

**Test.** `TestAFloodOfRepliesIsReadAFewAtATimeAndWhole`.
