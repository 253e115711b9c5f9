# Building for macOS

**The problem.** Many people would first try the library on a Mac, and it did not compile there. We have no Mac, so
**nothing here has been run on one**. `.ci/run lint` vets the code and its tests for `darwin/arm64` and `darwin/amd64`, without cgo.

A fallback that is only compiled can't be trusted. So the build tag `portable` selects the fallbacks on Linux too, and
`.ci/run portable` runs the tests of the loop, the store and the transport, and three crash tests of real processes, with it.

| What | Linux | Elsewhere | Run on Linux with the tag? |
| --- | --- | --- | --- |
| Waking the loop | `eventfd` | A pipe | Yes |
| Syncing the log | `fdatasync` | Go's `Sync`, which asks macOS for `F_FULLFSYNC` | Yes, as `fsync` |
| The markers' default folder | `/dev/shm` | `/tmp` | No: tests choose their own folder |
| Time spent suspended | The boot-time clock | Unknown, so a sleep looks like a jump of the wall clock | Yes |
| C's heap | One arena | The system's default | Yes |
| Timers of the stand-ins and the load | `timerfd` | Go's timers | Yes |
| The id of this boot, which a marker names | `/proc` | `sysctl kern.bootsessionuuid` | No |
| The build's hash | `/proc/self/exe` | The executable's path | No |
| Ending a test's nodes when it is killed | The parent-death signal | Only Ctrl-C reaches them | No |

The benchmarks read each process's CPU and memory from `/proc`, so they need Linux. `F_FULLFSYNC` empties the drive's cache, so
expect a Mac to be far slower than the figures in `docs/benchmarks.md`.

**Not chosen.** `kqueue`: the loop uses `poll`, which both systems have, on a few dozen sockets.

**Wrong guess.** At first the tag also took away the boot's id. That switched markers off, which a Mac does not, and so tested less.
