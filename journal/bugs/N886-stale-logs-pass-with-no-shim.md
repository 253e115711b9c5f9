# N886. Stale logs pass `unfence` if no shim kept its disk

**Open. Found** as [B17](B17-old-logs-pass-unfence.md), by an independent model's test of the limits that the documents admit. This is the part that its fix leaves.

**Shows.** The site is lost with every shim's disk. `unfence` is given copies of the action logs that are not empty, but were made with the backup. It exits 0.
On real processes, all ten orders that had been dispensed since then read 404. The five that were dated 2 minutes ahead left twice when they were resent.
The other five got 422 by the rule of [B27](B27-restore-forgets-a-cancellation.md), so their senders would order anew a dose that has left.

**Cause.** Only a shim's memory shows that a log lacks its end. The backup and those logs are byte for byte what an idle lost time would have left.

**Tried.** Shims now testify to calls that they saw performed, which closes the case if they kept their disks. [Three other signs](../whole-logs.md) were weighed, and each refuses some whole logs. Without `settle`, no fix is possible.

**Left to try.** Where a system has `settle` and none of its shims remembers the lost time, have the fenced cell settle a nonce, and demand its void in the log. Logs must then be copied after the cell has started.

**Reproduction.** `testdata/known-bugs/run N886`.
