# N3043. `forward` stops delivering for good once the authority has been replaced

**Fixed.** An independent test of a0470668's tools for operators found it.

**Promise.** P171: `forward` pushes each event at least once, and "waits out any outage". Replacing the authority "restarts no node", and asks only that clients be given the new `ca.pem`.

**How it shows.** It takes only the runbook: `authority add`, `switch` and `drop`, with `forward` running from the deployment's folder, which has the new `ca.pem` from the first step.
`forward` goes on over its open connection, so the rotation looks sound. At its next connection, here after a rolling restart, it fails on "certificate signed by unknown authority", and tries again for ever.
The EHR is told of no further release. The process does not exit, so no supervisor restarts it, `status` exits with 0, and only its own log has a warning.
A restart mends it, but by reading, one after the retention gets 410, and those events are never sent. It showed in every run. Without the rotation, the same restart loses nothing.

**Cause.** `Program.Follow` (`internal/ops/cli/follow.go`) makes one client for the life of the process, and `operator.ConnectWith` reads `keys/ca.pem` and `keys/revoked.json` once.
`backup --every` and `balance --every` read the folder afresh each round. By reading, `forward` also never learns of a later `revoke`, so it would hand its token to a revoked key, which the other commands refuse.

**Fix.** Before a read, `forward` makes its client anew from the folder and the token's file, once the last is 5 s old. A read that began before the change can still take `--patience` to fail. `TestForwardGoesOnOnceTheAuthorityHasBeenReplaced` shows it.
