# B182. A disk that returned to an earlier host could not be vouched for

**Found by.** An independent test of a0470668.

**Showed.** A pod moved from a host that was not rebooted, and later came back to it. Its whole disk was called `rolled_back`, and three whole disks served nothing.

**Cause.** Any marker that did not match was taken for proof of a rollback, even one that the disk had outgrown.

**Fix.** A disk that starts without its marker remembers the last one that it left, for its last eight such starts. A marker that counts no more than one of those is taken for none. The replica is then a suspect, as on a new host. A disk that last changed hosts at format 13 remembers nothing of that.

**Test.** `TestADiskThatReturnsToAnEarlierHostCanBeVouchedFor`.
