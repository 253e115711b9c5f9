# N97. The shim's own closing of worn sockets passed for a restart

**Showed.** By reading, and then in the shim's tests. Over HTTP a shim closes a set of sockets that it can't renew, as when the system hangs ([O6](O6-slow-disks-starve-http.md)).
If that was done before the next set was open, the next epoch said that the system had restarted. A hung register without `settle` could so get a further probe each time.

**Cause.** Between two connections, the end of any old one counted as the system's doing ([A6](A6-restarted-register-is-never-asked.md)).

**Fix.** It counts only if a reply was still owed there.

**Test.** The last step of `TestOnlyTheEpochThatFollowsTheSystemsOwnHangUpSaysThatItRestarted`.

**Cost.** None.

**Reviewed.** A second model read each way in which a kept connection ends, and found no gap.
