# Upgrades with no stop

**Problem.** [A changed rule could rewrite no answer](builds.md), but only because it stopped the cell. One added note made all five replicas exit, and the
way through was to drain and stop everything. There was no way back either.

## Options

| Option | Why not, or why |
| --- | --- |
| Raise by itself once all five run the new build, as etcd does. | The last restart would end the chance to roll back, just when a bad build begins to show. |
| Keep the old executable running for the old tasks. | Tasks share lanes and histories, so one engine must run them all. |
| One version for the cell, and none for a task. | The rules are run again from the top, so an order whose drawer is open could be rejected. |
| Drain the cell at the raise. | Deferred orders and calls in doubt wait for days. |
| **The log has a version, each task keeps its own, and a person raises it.** | Chosen. It costs a cell at version 0 nothing on disk, and later ones three bytes a record and three a call's id. |

The hash of the build stays, and has one job: it checks the author's claim that a new build behaves as the old one. The version says what is meant, and the digest
finds out if that is false.

## What makes the raise safe

We first thought of two phases, in which each node promises not to go back. But no promise can stop a person from installing an old file. So there are only two cases to get right.
A node that is down or rolled back when the raise is made holds it back. One that is rolled back afterwards stops, with its disk as it was.

The leader puts into each entry the newest version that all nodes have, by their heartbeats, and the engine takes a raise only in an entry that allows it. The command's own survey decides nothing.
The engine never asks what its own build has before it accepts, or an old build would decline what a new one took.

One path was left. After a crash, an old build could take over a log that ends in a raise. It could then neither decide that entry nor give it back, and a power cut would have left the cell stuck.
The leader now looks for such an entry before a takeover. We found this by reading. A scenario and a planted bug hold it.

## New calls and systems

A version's calls begin with those of the one before. The engine has only the cell's, so a new build writes the very bytes that the old one would. A raise saves the engine and loads it again
in place, and an old task then has a few more calls, all dropped. That reuses what every restart does. We did not measure its pause. It is one
checkpoint and one restore of what is in flight, once for each raise. The price of the rule is that a call can't be removed without a clean stop.

The old build refuses a configuration with a system that it doesn't know, and should, since that is how a typing error shows. So the new build lets a new system be missing, and the operator adds it last.
No cell is raised until that system's shim is connected, because every order after the raise may need it. Our first try at that never became ready: a shim does not dial an instance that no cell offers.

## After a restore

A cell that is restored from before its raise must rebuild some orders under the old rules and some under the new. We thought of the raise's time, from a witness or from the operator.
Witnesses may be destroyed, and orders in flight straddle any such time. So a task's version is in the ids of its calls, and the action logs say it for each.

## Checking an application

A test can't import last release's code. So `oncetest.Pin` keeps a file for each version, with requests, replies and what the rules did. It holds no digest or record of the library's, so it outlives a change of format.

## What the simulator found

It upgrades any application that has two versions, amid its usual faults. In 300 seeds it raised 129 cells, 66 with older tasks under way, and stopped 23 nodes that went back too late.

- **A blank disk leaked the new build's systems.** Before the founding entry, an engine has its newest rules. A replica that replayed an older founding kept the new system's epoch as a retired one,
  and its checkpoints differed from its peers'. The test on real processes had passed, since there every new build started from a checkpoint.
- **A source was raised in the middle of a move.** The destination rightly refused the next page, but the move was left hanging. The mover now checks each page's version, and undoes the move.

On real processes, a pharmacy with the guide's allergy check went in, out, in again and was raised at 3,000 orders a second, with three leaders killed. None of over 176,000 orders failed, and no record changed.

## The release

goreleaser would do all of it, and we did not try it: nfpm and 30 lines of shell were enough. nfpm is pinned in a module of its own.

`After=time-sync.target` waits for nothing unless the time daemon's own waiter is enabled. systemd's waiter has no time limit, so a cell would stay down with its time server. Our unit asks the kernel, and gives up after two minutes.
