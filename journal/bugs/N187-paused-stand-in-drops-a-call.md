# N187. A paused HTTP stand-in dropped a call

**Showed.** `long-hang-http` broke `needless-doubt` at fb4d109, with the seed 370427, on a quiet machine. The register's stand-in was paused for 25 s. When it woke, one call got "no whole HTTP response", and was not in its log.
The register had no `settle`, so the call stayed in doubt until a person resolved it. The cell was right: the call really was lost.

**Cause.** The stand-in's `ReadHeaderTimeout` of 10 s (internal/ops/standin/http.go). On a socket that has had no request it runs from the accept, and a shim opens its sockets before it needs them.
If it runs out during a pause, the stand-in may see that before it sees the call that is waiting, and close the socket.
A stand-in alone, paused for 11 s with a call on each of 40 sockets, reset 2 of the 20 that had not been used, and none of the 20 that had.

**Fix.** It is [N186](N186-paused-http-standin-drops-calls.md), which another model had just found in another way. That entry has the fix.

**Test.** That of N186. With the fix, `long-hang-http` held with the same seed.

**Cost.** See N186.
