# N886. Stale logs pass `unfence` if no shim kept its disk

**Fixed. Found** as [B17](B17-old-logs-pass-unfence.md), by an independent model's test of the limits that the documents admit. This is the part that its fix leaves.

**Shows.** The site is lost with every shim's disk. `unfence` is given copies of the action logs that are not empty, but were made with the backup. It exits 0.
On real processes, all ten orders that had been dispensed since then read 404. The five that were dated 2 minutes ahead left twice when they were resent.
The other five got 422 by the rule of [B27](B27-restore-forgets-a-cancellation.md), so their senders would order anew a dose that has left.

**Cause.** Only a shim's memory shows that a log lacks its end. The backup and those logs are byte for byte what an idle lost time would have left.

**Tried.** Shims now testify to calls that they saw performed, which closes the case if they kept their disks. [Three other signs](../whole-logs.md) were weighed, and each refuses some whole logs. Without `settle`, no fix is possible.

**Fix.** That proof overlooked the file's own dates. The operator attests that each log was read after the cell was fenced, and a copy that is older than the cell's disks shows that to be false (`operator/unwitnessed.go`).
Dates had been put aside because an idle system's own file is as old as a stale copy. But an original is created before its first line, and a copy after it.
The time of the inode's last change says when a copy was made, even with `cp -p`. Replicas give their disks' ages and not dates, so no two machines' clocks are compared for that.
The time of the fence itself would have been closer, but a restored cell's time is then still the backup's.

**The first form** refused every such copy, and an independent model found two honest restores that it stopped. One fetched whole logs between the loss and `restore`. In the other a system created its file 120 ms after its first action.
So a copy must now be younger than its last line, or than its own date of writing. And early copies are refused only if none has a line of the lost time, as when they were made with the backup.
A copy from the middle of the lost time can't be told from one made just after an earlier loss. The command says when it was made, and goes on.

**Cost.** With no shim left and no order in the lost time, a copy that was made before `restore` must be made again.

**What is left.** A new copy of a stale copy has new dates, and so does a stale one on a file system that keeps no time of creation. So does an empty copy for a system without `settle`, within [N883](N883-idle-cabinets-whole-log-is-refused.md)'s four orders.
A nonce from a shim would catch the first where there is `settle`. It was not built, since it refuses a whole copy that is made before a shim has redialled its restarted system, which is just when the steps say to make it.
Nor can `unfence` ask its way out. `settle` answers only for an id, and the ids that stale logs lack have orders' names in them. So a copy from the middle of the lost time, and a whole one from just after an earlier loss, get the same answers.

**Two more attempts** were built, and played on real processes. Each passes the reproduction, and each refuses an honest restore that passes today, so neither was kept.

| Attempt | What it catches | What broke it |
| --- | --- | --- |
| [Take a file for a copy of an early copy](../N886-dates-attempt.patch) if it was written after its last line and before the fence. | Only a second copy that keeps dates. With a plain `cp`, five doses still left twice. | No order came in the lost time, the cabinet's last line was a void, and its whole log was copied with `cp -p`. |
| [Have `unfence` settle a mark](../N886-mark-attempt.patch), and demand its void if no log shows the lost time. | Any copy of a copy that was made with the backup. | No order came in the lost time, and the logs were copied just as the steps say. The first run is always refused. |

That second restore has the reproduction's backup, logs and answers, and its files can have the same dates. So whatever `unfence` does by itself, it passes both or refuses both.

**Tests.** `TestACopyFromBeforeTheLossIsRefusedThoughNoShimRemembers`, and `TestWithNoShimLeftUnfenceTakesWholeCopiesAndNeitherEarlyNorFailedOnes`.

**Closed.** [The horizon and the mark](../horizon.md) replaced the files' dates. No resend leaves twice, and a stale log is refused wherever there is `settle`. `TestNoDoseLeavesTwiceThoughTheLogsAreStaleAndNothingCanShowIt` holds it.
