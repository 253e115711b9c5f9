# N1105. A shim with a stale secret never gave way to its standby

**Found by** the author of B68's fix, who left it out.

**Showed.** A secret was replaced on the standby's machine and not on the first shim's. Every call got 401, and every order failed.

**Cause.** A shim gave way only if it had no secret at all. Its 401s look like those for one facility, and to give way for those was thought to hold up the others.

**Fix.** The shim need not tell them apart, since a handover loses no call and takes a moment. After three 401s or 403s with no reply between, over at least a second, it wears its connection and does not dial for a second (`connector/denials.go`).
It does so only if it has a standby, and at most every 10 s. It needs no raise, and covers `http` too.

**Cost.** While only a denied facility sends orders, the two shims take turns. If the standby is down, calls wait for one second in ten.

**Test.** `TestAShimThatGetsOnlyDenialsGivesItsStandbyATurn`.
