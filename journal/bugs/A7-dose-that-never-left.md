# A7. A dose that never left stayed `dispensed`, though the whole log lacked it

**Showed.** `dose-that-never-left-is-not-found.py`. `reconcile --void-absent` exited 0 with no incident, and the drawer stayed empty.

**Cause.** The survey passed over a call that was answered on a person's word and was absent from the log.

**Fix.** Under `--void-absent`, even with an empty list, each such call that was sent before the list was taken is submitted as void, once the log has passed the checks for being
whole. That raises `performed_but_void`. A list with no time goes by when the log's newest call was sent, and never by the present. Any other such call is named, as all are by plain `reconcile`.

**Test.** `TestAWholeLogIsProofAgainstAResolutionOnlyIfTheCallWasSentBeforeTheRestart`.

**Cost.** None.

**Reviewed.** A second model read it for empty and undated lists, rotated logs, and parked and moved orders. A call that could not be shown to its cell held up every
void: see [N31](N31-evidence-for-a-dead-cell.md).
It could also raise a false alarm: see [N49](N49-false-alarm-for-an-unsent-attempt.md).
