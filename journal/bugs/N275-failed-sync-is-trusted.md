# N275. After a failed sync, the restarted replica acknowledged a frame that its disk might lack

**Showed** on real processes, with strace failing one `fdatasync` of a follower's log. The replica stopped, as it should. On its restart it read the frame
back, synced the file, was trusted by its marker, and wrote on after that frame.

**Cause.** When a write-back fails, Linux marks the pages clean, keeps them in its cache, and reports the error once. The sync at the start therefore
succeeded and wrote nothing. A later power cut would leave a hole in the log, under entries that had been acknowledged.

**Options.**

| Way | Why not, or why |
| --- | --- |
| Remove the marker when a sync fails | The process can be killed between the two, the kernel can fail a write-back after the process has died, and a suspect that rejoins still builds on the hole. |
| Drop the file from the cache, or read it with `O_DIRECT` | Dropping is only advice, and neither is the same on every file system. |
| Set the disk aside | A full or flaky volume that several replicas share would cost several disks at once. |
| **Every start writes again whatever may be unsynced** | It needs to know nothing of how the last process ended. It costs one frame and one small file. |

**Fix.** `internal/node/store/rewrite.go` lists each kind of file. Two needed the change:

- The log's last frame. Earlier frames were synced before it was written, and a start mends it before it writes another.
- Pebble's manifest. Our first guess was that Pebble begins a new one whenever it opens. In v2.1.7 it does so only at its first flush or compaction. With an
  empty write-ahead log there is none, and it goes straight on to delete the files that the old manifest no longer names.

Pebble's write-ahead log is flushed into new tables before `Open` returns. A segment of records, a snapshot, the label and the shim's journal are named only after
their sync has succeeded. The shim's memory is written whole each time, and no promise rests on it.

**Test.** `TestAStartWritesAgainWhatAFailedSyncMayHaveLeftOnlyInTheCache`. Under strace, the sync of bytes 8555 to 8793 failed, and the restarted replica's first write was at 8555.

**Not tried.** No test loses the bytes for real, which takes a block device that fails on demand. A folder's entries can't be written again. For those we rely on
the file system, which stops taking writes when its own journal fails.

**Reviewed.** A second model failed a sync under strace again, and the restarted replica's first write was at that frame. It read how the rewrite meets a new segment, a reused one and an upgrade, and found nothing.
