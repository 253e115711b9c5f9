# N58. With a short deadline, a dose leaves late after most disks have hung

**Showed** in the simulator, on review of [N42](N42-dose-after-the-deadline-on-hung-disks.md). The deadline was 5 s, and the disks hung for 10.2 s while the
entry that bound the cabinet's call was being synced. The dose then left, once, about 5 s after its deadline.

**Cause.** Slow disks excuse a replica's standing still until they count as stuck, which takes about 11 s whatever the deadline is (`stalled` in
internal/core/replica/lag.go).

**Fix.** None has been tried. To drop the excuse would cost the shims their epochs whenever a commit outlasts a short deadline. A vote that says how long
its order has left would mend both this and what is open of [C13](C13-woken-shim.md).

**Test.** testdata/known-bugs/calls/short_deadline_on_hung_disks_test.go, which is expected to fail.

**Cost.** None.

**Still open:** all of it. It takes a deadline of under about 11 s.
