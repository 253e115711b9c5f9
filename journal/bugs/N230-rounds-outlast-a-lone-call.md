# N230. With a short deadline, a chain of waits could take over half of it

**Showed.** With a deadline of 10 s, a hot bin had every fifteenth order repeat a patient. Orders waited 5.3 s with no fault, and in one of three runs 15 failed after a pause of the cabinet for 4.8 s. At the default deadline none failed, as the limit of 64 rounds comes first.

**Found by** the model that tested the fix of [N208](N208-waits-chain-through-a-bin.md), with real processes.

**Cause.** A chain could take 48% of the deadline at the pace of a lone call, but a round waits for the slowest of many.

**Fix.** It may take 42%. That is the least which still lets a cell that has just started take 64 rounds at the default deadline.

**Test.** `TestAChainWhoseRoundsAreATenthSlowerThanALoneCallFitsInHalfTheDeadline` fails without the fix. With it, no order failed in three runs of that pause.

**Cost.** Under a short deadline or a slow cabinet, a chain gets 429 an eighth sooner.

**Reviewed.** A second model saw the test fail without the fix. In one more run of that pause with real processes no order failed, and the slowest dose left 9.2 s after its admission.
Another model ran that pause three times, and five more with chains of other widths, a controlled drug, and deadlines of 5 and 20 s. No order failed.
The margin is thin where every second order repeats a patient: the slowest dose left 10.0 s after its admission, with a deadline of 10 s.
