# N1058. After a longer `retention`, a reused id came back as another patient's order

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** An id was used again once its record had expired, and the retention was then lengthened. A restore rebuilt the first order, and made incidents of the second one's calls.

**Cause.** Two lives of one id were told apart by today's retention, as in [N1051](N1051-longer-retention-bills-twice.md).

**Fix.** A life also ends where the cell knows its record to have gone, though today's retention would have kept it.
Disks from before that expiry, or blank ones, don't know. The second order's calls are then incidents, and its dose counts. To split at every gap of a window would hide a true second release.

**Cost.** None.

**Test.** `TestAnIDThatWasUsedAgainUnderAShorterRetentionComesBackAsItsLastOrder`.

**Still open.** On blank disks the second order's resend is refused, and its calls are incidents. `testdata/known-bugs/restores/reused_id_on_blank_disks_test.go` shows it.

**Why blank disks can't tell.** The same lines are left by a cell that always had the longer retention, forgot the first order, and took the second under its id. That first record is still promised, and the second release must be an incident.
Neither the logs nor the file say which retention held at the time. 
**Tried.** [An attempt](../N1058-attempt.patch) splits the lines wherever a call is repeated with another request after a window, and replays only the last life. The reproduction passes, and so do the operator's tests.
We then played that other history. Today the first order keeps its record, and two incidents are raised. With the attempt its record was gone, its resend was refused, and there was no incident. A told refusal would so become a silent loss, and it was not kept.
Nor would it help a backup that still has the first record, which no replay replaces.
