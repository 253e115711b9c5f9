# N975. A test of the port hung as it closed its server

**Found** by CI, whose race step ran for its whole hour in `internal/front/server`.

**Showed.** The log kept only the end of the stacks. 24 copies of the package's tests, side by side, hung 7 times in about 160 runs, always in `TestALongFirstRequestDoesNotQueueBehindStrangers`.
One of those had its server on goroutine 65626, and CI's was 64975, so we take it for the same hang.

**Cause.** The test's own. `http.Server.Close` holds its mutex while it writes TLS's goodbye to each client. One client had stopped reading, and a `net.Pipe` has no buffer, so that write waited for its deadline of 5 s.
Connections that had been closed before it waited for the mutex. `synctest` moves its clock only when nobody waits for a mutex, so the deadline never came. A real socket has a buffer, and a real clock moves.

**Fix.** The clients hang up before the server is closed. Nothing that the test asserts has changed.

**Test.** The same one: 1,100 runs under the race detector, with no hang.

**What we had got wrong.** We had counted a test on a clock of its own as one that can't fail by chance, and had never repeated those. The scheduler is still random. Repeating them also found [N976](N976-a-greeting-races-its-token.md).

**Reviewed** by a second model. The hang-up comes after each test's last assertion, so they are as strict as they were.
