# N170. A test of the client failed by chance on a busy machine

**Showed.** In CI at fe0bdde, `TestMoreDeferredTasksAreAskedAfterAtOnceAsTheyAreFoundToHaveEnded` said that 28 attempts had waited in vain. It did so twice more in about 50 runs beside a sweep of seeds.

**Cause.** The test, and not the client. It sends 192 tasks at once, and net/http lets a connection carry only 100 until it has read the server's settings. The rest were not sent, and went a moment later, as they should.
But the test counts every attempt that has an error.

**Fix.** It makes one request first, whose answer follows the settings.

**Test.** That test, which then passed 150 runs of 150 on the same busy machine.

**Cost.** None.

**Tests replaced.** Only its set-up. Its tasks, limits and demand are the same.

**Reviewed.** A second model found it as strict. The first request goes to `/readyz`, which the test's handler never sees or counts. With T1's fix of the polls taken out, so that an ended task opens no place,
the test fails with 64 attempts that waited in vain.
