# What we need of etcd's Raft that it does not promise

**The problem.** The library assumes that disks never forget, that peers are sound, and that nobody replays a run. We had
worked round that in six files of `internal/core/replica`. Only the simulator would have noticed if an upgrade broke one of
those workarounds, and it would have reported a stalled cell, not the cause.

| Option | For | Against |
| --- | --- | --- |
| Fork the library | Real calls in place of forged messages | We would have to carry its fixes over for ever |
| Leave each workaround where it is used | No new package | Nobody can list them, or test one by itself |
| **One wrapper, `internal/core/etcdraft`** | One file to read before an upgrade | The workarounds remain workarounds |

Its tests run five bare nodes on the library's own storage. Most first show what the library does without the workaround, so an
upgrade that makes one unnecessary fails a test too. They were written against version 3.7.0, and no other was tried.

The decisions about *when* to use a workaround stay in `replica`, because they depend on whether a disk is trusted.
