# B198. A callee's long record leaves a paid purchase in doubt

**Found** by an independent test of a0470668.

**Showed** when two good replies of 33,000 bytes made a record of over 64 KiB. Every settle got the same bad reply.

**Cause** The whole record was the reply.

**Fix** A record that is too long or too deep loses `replies`, and then its longest members, and `left_out` names them.

**Test** `TestARecordThatIsTooLongOrDeepIsStillAReply`.
