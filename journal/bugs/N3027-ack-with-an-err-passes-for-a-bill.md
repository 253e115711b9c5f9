# N3027. An ACK with an ERR passes for a bill

**Found** by an independent test of the work that followed a0470668.

**Showed** when billing answered AA and `PERFORMED`, with a `ref` and an ERR that said "not charged". The order was dispensed, and nothing showed the error.

**Cause** Only MSA, ZCL and OBX were read.

**Fix** Each ERR that is no warning or notice becomes part of the reply, as `errors`, which is screened as any protocol's is. A `VOID` with one is no void. Marking the whole ACK as unreadable was rejected: its `ref` would have been kept as proof, and nobody could then have said that the bill was never made.

**Test** `TestAnERRIsPartOfTheReplyAndSpoilsAVoid`.
