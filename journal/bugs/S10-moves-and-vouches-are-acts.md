# S10. Moves and vouches were not in `unidose acts`

**Showed** in `move-and-vouch-leave-no-record.py`.

**Cause** A step of a move is a command of its own, and a vouch never entered the log.

**Fix** The engine files an act for each step that changes a move's stage or a home. A replica that is vouched for keeps the act in a file of its data
folder until the log has it, so neither a crash nor the token's revocation loses it. A vouch for a stopped replica has no token, and is recorded in the replica's name.

**Test** `TestEachStepThatGetsAMoveAnywhereIsOneAct` and `TestAVouchIsAnActThoughItsReplicaCrashesAndItsTokenIsRevokedFirst`.

**Cost** Two new kinds of act, `move` and `vouch`. A move adds about six acts.

**Tests replaced** `TestAnIDThatWasUsedAgainOutlivesItsOldRecord` wanted a move to leave nothing on the disk after retention. It now wants exactly its acts.

**Reviewed.** A second model looked for commands that are still no act, and found [N39](N39-replay-in-no-act.md). The changed test still allows nothing on the disk but the placement and one key for each act.
