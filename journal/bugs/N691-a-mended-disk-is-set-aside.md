# N691. A disk that had just been mended was set aside

**Showed.** On real processes, at 500 orders a second. All five disks were damaged again and again, each in other places, and always within what can be mended.
Fourteen disks were set aside in two runs. One run lost four within two seconds. The fifth then had no peer to borrow from, and the cell was blank and fenced.

**Cause.** While a start found a bad segment, Pebble reported a bad table from the background, which is a reason to stop. The start mended both, and Pebble compacted the table away.
The replica then stopped for the old reason, and left a note that blamed the table. The next start did not find it, took that for a failure to mend, and gave up a sound disk.

**Fix.** A table or a segment that is no longer part of the state needs no mending. If the state does need it, the disk fails to open, and is set aside as before.

**Test.** `TestADiskIsKeptIfTheFileThatWasBlamedIsNoLongerPartOfIt`.
