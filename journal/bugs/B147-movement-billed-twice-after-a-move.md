# B147. A movement was billed and registered twice after a move

**Found** by an independent test of a0470668.

**Showed** when a cabinet sent a removal again after its retention, in a cell that had newer records of its own.

**Cause** A copied record stops being shown before its slot expires, and only that expiry raises the forgotten date. Orders were guarded in between, by `mayRepeatLapsed`. Facts skipped that check.

**Fix** `receiveFact` asks it too, so the resend counts and makes no call.

**Test** `TestAMovementWhoseCopyHasLapsedMakesNoCallAgain`.
