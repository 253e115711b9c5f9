# N939. A test waited for a replica that had no majority

**Found** by a run of CI on an overloaded machine.

**Showed.** `TestAChangedRuleRewritesNoFinishedOrder` gave up after two minutes: `a4 has not asked for the previous build`.

**Cause.** The test was wrong. Three replicas, the leader among them, met the entries that the new build decides otherwise, and stopped as they should. The fourth had not yet heard that those were committed. With no majority it can never know, so it answered 503 and had nothing to ask for.

**Fix.** The test takes a 503 from a replica whose cell has lost three replicas to that very message. Any other answer, and any replica that ends without the advice, still fails it.

**Cost.** None.

**Test.** That one.
