# N26. A task that ended as `unexplained` kept the changes that its rejection drops

**Showed.** In a review of [R3](R3-released-order-rejected.md). The rules set a balance and then rejected a replayed task. The balance was stored.

**Cause.** The result was renamed before the engine looked at whether it was a rejection.

**Fix.** What is stored goes by what the rules returned.

**Test.** `TestATaskThatEndsAsUnexplainedKeepsNoChangeThatItsRejectionWouldDrop`.

**Cost.** None.

**Reviewed.** A second model read it for passes that stop early and for changes made before `Commit`, and found nothing.
