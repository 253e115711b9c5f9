# N842. A quiz that got an error was never put with the calls

**Found by** an independent model that tried to break the fix of [B4](B4-replaced-controller-doubles-a-dose.md).

**Showed.** An `http` controller answered 503 on any connection beyond its `sockets`. A doubt that used to clear in 3 s never did.

**Cause.** Only a quiz that got no byte at all fell back to the calls' sockets.

**Fix.** So does any that ends with neither a reply nor a void. It costs nothing.

**Test.** `TestASystemThatTakesNoMoreSocketsIsQuizzedWithTheCalls`.
