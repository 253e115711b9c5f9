# N1501. The test kit passed a global variable that a call had set

**Found** by an independent model's test of the clients, as other inputs of the kind of [N963](N963-kit-passes-what-init-read.md).

**Showed.** `oncetest.Run` passed rules that read settings which `init` had decoded from a file, or loaded with a method. It also passed rules that read the clock through an interface.

**Cause.** Of a call that was given a variable's address, only the call was reviewed, and not where its other arguments came from. A method of the application never counted as a change.
An interface's method was followed only if it took one of the library's types.

**Fix.** The review takes in the assignments that feed such a call, in whatever function. A call counts too if it decodes into a global pointer, or if its method changes its receiver. A goroutine of `init` is no part of `init`.
A method of the application's own interface is followed into each type that the reviewed code mentions.

**Not chosen.** To review the whole function around the call, which may be `main`. To follow every method of that name, which would condemn a clock that only a stand-in uses.

**What failed.** The first fix judged what fed any call that was given the address, and matched methods without their results. A second test of it found three honest programs refused, such as one that writes a table to a file.
Now only a call that decodes, or a method that changes its receiver, is followed back.

**Cost.** A method that answers an interface by its name and types is judged, even if its type is never put in that interface.
So that honest code passes, embedded files now count as pure, and code that sets a variable up may log and exit.

**Test.** `TestAGlobalThatACallSetsFromTheMachineIsNamed` and `TestAGlobalThatIsSetUpAlikeOnEveryMachinePasses`. The finder's three programs are now named. [N1502](N1502-kit-misses-some-globals.md) is what remains.
