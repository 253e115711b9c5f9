# N188. A call whose reply has a field `Ref` could not be resolved as performed

**Showed** in a unit test, with a reply type whose field `Ref` has no JSON tag. `resolve` refused the true reply: "it has ref twice, or in another case". An overlong logged reply
of that type was no use to `reconcile`, and a stand-in put a `ref` beside it. The pharmacy's replies are not affected.

**Cause.** The library adds a `ref` to a reply that declares none, and looked only for that spelling. But a reply with a name in two cases is refused.

**Fix.** All three places take a `ref` in any case for the reply's own.

**Test.** `TestNoRefIsPutBesideAReplysOwnThatIsInAnotherCase`.

**Cost.** None.
