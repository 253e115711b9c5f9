# N952. The test kit did not read a reply's `Check`, and an acknowledged task was then undone

**Found by** an independent model's test of the clients and connectors.

**Showed.** A reply's `Check` held an expiry against `time.Now()`, and `oncetest.Run` passed. On a real cell the task was `done`, and after a restart of all five replicas it was `in_doubt`.

**Cause.** The kit read six of the App's functions and whatever those name. No line of the rules names a method that the library calls.

**Fix.** It also reads `Particulars`, `Earlier` and `Recovery.Rebuild`. From the types of the request, and of each call, state and history that the rules use, it finds the coding methods at any depth, and a reply's `Check` and `ChangedNothing`. The guide says that all of these must be deterministic.

**Weighed.** To read every method with such a name in the module is shorter, but would refuse a health check that is named `Check`. `Parse` and `Show` run at one door and decide nothing from the log, so they stay unread.

**Cost.** A test that passed may now name a line. The fix is in the kit: a cell that is given such rules all the same still goes wrong as above.

**Test.** Those of `once/oncetest/methods_test.go`.
