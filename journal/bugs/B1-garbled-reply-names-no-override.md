# B1. A garbled reply to an override's call named no call

**Found** by the simulator, at seed 139580462114077. An independent model then showed it on real processes.

**Showed.** The shim logged `ignored a bad reply that names no call`, and the cell took the call for a silent one. The order was in doubt after 3 s and not 0.1 s, and the cell asked twice without the wait that a bad reply earns. No dose was wrong.

**Cause.** The grammar of a call's id had two copies as patterns, and each lacked a part. The connector's had no `~`, so it missed every override. The one that keeps patients' data out of the shim's log had no `:v1`, so it would have hidden every call of an application whose rules have a version.
[N551](N551-log-drops-an-overrides-call.md) had mended the second copy for `~o`, and nobody looked for the first.

**Fix.** Both patterns are gone. The connector takes any quoted text for an id, since the shim knows which it has sent. The log asks `engine.IsCallID`, which writes the id again with the engine's own code and compares. It also checks the names, because `IsCallID` allows any printable text in them.
We did not move the other readers of ids into one package. Each only cuts at a colon, and holds for both forms.

**Cost.** None.

**Tests.** `TestAGarbledLineNamesACallOfAnyKind`, `TestTheLogNamesEveryCallThatHadABadReplyAndNothingElse`, and the kept seed.
