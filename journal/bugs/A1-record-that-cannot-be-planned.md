# A1. One old record stopped all five replicas of a new build, for good

**Showed** in `old-record-stops-a-new-build-for-good.py`.

**Cause** The engine took a stored request that the rules can't plan for a damaged record, and stopped.

**Fix** `Rules.Start` now gives a program even then, whose plan is `Unknown`, and only bytes that are no record stop the engine. Such a record keeps its
id, takes proof, and expires under the latest date that could have been admitted. A parked one is resumed into an ordinary fault, so it keeps its id, holds
up no other, and goes on once the rules are mended and its incident is closed. A move copies such a record, but is refused and undone while its entries could still count.

**Test** `once/unplanned_test.go`.

**Cost** `Page` has a new field, and `move` a new refusal. The histories of such a record are not pruned when it expires, and its subject's trail lacks it.

**Reviewed.** A second model read each place where a stored request is planned, and found [N37](N37-resend-that-cannot-be-planned.md).
