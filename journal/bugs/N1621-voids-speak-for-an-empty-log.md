# N1621. Voids that proved nothing let an empty log pass

**Fixed. Found** by an independent model's test of the operator's tools, on real processes. It came with the fix of [N883](N883-idle-cabinets-whole-log-is-refused.md), and 6b4191c7 does not have it.

**Showed.** Ten doses left before billing had ever answered. The site was restored, and their bills were made. It was lost again, with the shims' disks, and the copy of billing's log came out empty. `unfence` took it, and all ten were billed again.

**Cause.** `unfence` asks about a call's first two attempts. A cell whose fence is lifted makes the calls that it owes under attempts above 100.

**Why more questions can't help.** The second `unfence` has the first one's backup and logs, so it asks the same questions. The first one's questions voided those ids, so no bill has one.

**Fix.** Only the deployment's folder outlives both losses, so `unfence` leaves a note there. With that note, voids don't speak for an empty log that was owed a call. An honest log has the first run's voids, and is not empty.

**Cost.** In a cell that has been unfenced before, an instance that was owed calls and has logged nothing needs its log copied with its date, if no shim is left.

**Test.** `TestVoidsDoNotSpeakForAnEmptyLogThatWasOwedCallsWhenAFenceWasLastLifted`. The tester's script passes too.

**Still open.** Billing's machine is lost too, and `unfence` is given the log of its blank spare. The backup, the logs and every answer are then those of the honest first restore above, which must pass. The same holds if the folder with the note is lost.

**Closed.** A log with no action now needs the operator's word if it was owed a call: see [the mark](../horizon.md#the-mark). `TestALogWithNoActionIsRefusedIfItMayLackACall` holds it.
