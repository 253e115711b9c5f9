# N143. Runs of the independent check broke rules of time while the host took the cores

**Showed.** At 275780e, twelve runs broke rules of time, and four did not end in 420 s. No rule about a doubled, lost or wrong dose was broken, though four of the twelve were too unfinished for five of those rules to be judged.
`vmstat` showed up to 60% of the machine's time stolen by its host, and the load average passed 800. Later, some runs had only two cores. Twelve more runs were stopped for that reason before they had a verdict.

| scenario and seed | rule | what its record shows |
| --- | --- | --- |
| `hung-disks` 140240 and 140241, `unfence` and `barrage-total` 717491, and four of those below | `finishes` | The records that were read for it, of `hung-disks` 140241, `barrage-total`, `foreign-mixed` and `foreign-unfence`, show a ward that ran out of patience while it sent its orders again. None of the unfinished orders had called the cabinet. |
| `foreign` 717491 | `fair-failure` | 378 orders failed as `formulary_unavailable`. The stand-in really was 10 s behind: it had been sent hundreds of calls, and performed about 25 a second. |
| `foreign-unfence` 140227 | `late-call` | Four doses left up to 12 s after their deadline. The cabinet's log shows two connections being worked off in turn, after the stand-in had nearly stopped for 8 s. The four stand among calls of orders that were admitted before that stop. |
| `foreign-unfence` 140227, again | `status` | It exited with 0 just as the fence was lifted. The first call reached the cabinet 1.9 s later, and the rule allows 1. |
| That run, `barrage-bare` and `foreign-mixed` 717491, `hung-disks` 140240 | `recovery` | Emptied or old disks were not caught up in 40 s, or the export timed out. The one in `barrage-bare` was trusted after 54 s. |
| `barrage-bare`, `foreign-mixed` | `fair-failure` | One order failed as `blocked`, and 30 at their deadline. These were not traced. |
| `lost-http` 717491, on two cores | `fair-failure`, `bystander`, `finishes` | It fell behind before its first fault, and the relay was seconds late. |
| `lost-http`, `endless-http` 717491 | the same | Errors of these new scenarios. Dials to the relay timed out while its listen queue was shorter than a shim's 512 sockets, and with a longer one it ran out of files. |

**Cause.** Most likely the machine, as in [N117](N117-check-on-starved-cores.md), but for the last row. No cause was found in the product.

**Fix.** The relay has a longer queue, and those two scenarios have 64 sockets. No rule has changed. The starved runs show nothing either way about time.

**Test.** Those scenarios and seeds, on a quiet machine. With more of a share, both `hung-disks`, `foreign-unfence`, `lost-http` and `endless-http` held.
`foreign`, `foreign-bare`, `foreign-mixed`, `unfence`, `unfence-blank` and `barrage-total` have yet to be played so. `barrage-bare` held afterwards, with the lighter load that is told of below.

**Cost.** None.

**Tests replaced.** The barrages were first written with three faults of 20 s and more load, and now have two of 25 s. That was changed while `barrage-bare` ran, and before any had a verdict, but for the rates of `barrage-person` and `barrage-minority`, which were lowered from 300 while the first overran its time.
