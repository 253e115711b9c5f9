# B33. An unmounted volume's backups went to the bare mount point

**Found** by an independent model's test of what the code assumes of other services. `status` gave an age of 2 s while the volume's backup grew old.

**Cause.** A missing folder lists as empty, and is made anew, as a first backup needs.

**Fix.** The deployment's folder notes each place that has had a cell's backup, and such a place is refused if it is empty. The process remembers too, for a folder that is only to be read.
To compare device numbers would miss a bind mount, and would not help with a bucket. Memory alone would miss a job that runs the command afresh each time.

**Cost.** To empty a place on purpose takes one more step, which the refusal names.

**Test.** `TestAPlaceThatHasLostItsBackupsIsRefusedByALaterCommandToo`.
