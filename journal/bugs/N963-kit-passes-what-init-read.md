# N963. The test kit passed rules that used what `init` had read

**Found** by an independent model's test of the clients and connectors.

**Showed.** Rules read a global limit that `init` had set from the environment, the clock or a flag. `oncetest.Run` passed.

**Cause.** The review of the source followed a global variable only to its declaration.

**Fix.** It also follows it to each `init` that changes it, and to each call that is given its address. There it objects only to calls whose result may differ between machines, since such code rightly changes globals and ranges over maps.
The whole `init` is reviewed, and not just the assignment, since a value often passes through a local variable.

**Cost.** An `init` that sets such a variable, and also does unrelated I/O, needs `//oncetest:allow` or a function of its own.

**Test.** Two more cases of `TestRulesThatAreNotDeterministicAreNamedFromTheirSource`.
