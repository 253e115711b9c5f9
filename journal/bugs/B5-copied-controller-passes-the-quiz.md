# B5. A stale copy at a new address passed the quiz

**Found by** an independent model's test of vendors' systems.

**Showed.** A controller's database was copied. The old controller then released one more dose, and was switched off before it replied. The copy repeated an older reply, called the dose void, and released it again.

**Cause.** A copy knows every call up to the moment of copying, and the quiz can be older than the doubt.

**Fix.** From library 1 no void is believed from another address than the call's. A reply from there still is. At the same address the quiz is now the last answered call, and not the first of the last tick. See [the design](../whose-void.md).

**Cost.** After a true move, a lost call that was never performed needs a person.

**Tests.** `TestANewAddressCanReplyToAnEarlierCallButNotVoidIt` and `TestAControllerMustKnowCallsFromBeforeAndAfterTheOneThatItVoids`. The old quiz's tests now run at library 0, which still has it.
