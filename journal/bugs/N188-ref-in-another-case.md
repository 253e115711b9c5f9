# N188. A call whose reply has a field `Ref` could not be resolved as performed

**Showed** in a unit test, with a reply type whose field `Ref` has no JSON tag. `resolve` refused the true reply: "it has ref twice, or in another case". An overlong logged reply
of that type was no use to `reconcile`, and a stand-in put a `ref` beside it. The pharmacy's replies are not affected.

**Cause.** The library adds a `ref` to a reply that declares none, and looked only for that spelling. But a reply with a name in two cases is refused.

**Fix.** All three places take a `ref` in any case for the reply's own.

**Test.** `TestNoRefIsPutBesideAReplysOwnThatIsInAnotherCase`.

**Cost.** None.

**Reviewed.** A second model saw each of the test's three checks fail without its part of the fix. By reading: a person's reply that skips the check for a doubled `ref` still goes through the rules' own check,
and two replies whose `Ref`s differ are still an incident, since that is a declared field. A stand-in now also adds no `ref` where only an object inside the reply has a `Ref`, as it already did for `ref`. No test was replaced.
