# N147. A started call stayed held, and a replica that restarted refused its own checkpoint

**Showed** in a random search of the engine with made-up applications, in 3 runs of 4,000. Rules expected a call whose system was away, started another, and then said that they would not make
the first. The started call did not leave. An engine that was restored from that state sent it, and so refused the checkpoint as one of a build that decides differently. The pharmacy's rules don't do this.

**Cause.** Running a task that has not been woken must change nothing. But `Start` does not stop the pass, so a later step could take away what the call waited for. Nor was a task woken when
unreadable proof put its voided call back in doubt, though it could then no longer fail, and its other calls no longer had to wait for each other.

**Fix.** A pass that decides anything after it has held a call back is followed by another (`internal/core/engine/pass.go`), and `doubtUnsent` wakes its task.

**Test.** `TestAStartedCallLeavesOnceTheRulesDropTheCallThatHeldItBack` and `TestAStartedCallLeavesOnceAVoidedCallBesideItProvesPerformed`. Both fail without the fix.

**Cost.** Such a task runs once more. The engine decides otherwise, so this needs format 10.

**Reviewed.** A second model found no loop by reading: each step that changes the digest within a pass can be taken only once. The search then ran on 1,500 new seeds with half of the ticks lagging
during the faults, and with a restored engine beside the live one at each entry. None hung, stuck or differed. No test was replaced.
