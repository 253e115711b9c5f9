# The fence

## The problem

A cell survives the loss of two disks. When all five were restored from a backup, or were empty, it served within 2 s and
dispensed acknowledged orders again. A shim that had never restarted forwarded the same call id twice, although it had
seen proof that the cell was once further on. The task was to stop on that proof, and never on anything less: a fence
stops every hospital of the cell until a person acts.

## What a witness remembers

| option | why not, or why |
| --- | --- |
| The epoch's number | It misses a backup taken during the shim's present epoch, which can last for weeks. |
| Raft's term and index | A restored cell elects a leader in a term that the lost history may have used, and its index passes the old one after a while. |
| A hash of the log | To check an old hash, the cell must keep one for every entry, or for every second: 31 million a year. |
| **A random nonce for each leader, and an index** | The cell keeps one small key for each election, and the answer does not depend on how long it has run since. PostgreSQL's timelines work this way. |

## Who checks

If a replica compared a witness's memory with its own state, a replica that lags would fence a healthy cell. So the
witness's testimony goes through the log. Whatever it had heard of was committed before, so when the testimony is applied
the answer is certain, and all five give the same one.

A trip through the log at every change of leader would add to the pause that orders already suffer. So replicas also
tell the shim where the stretch before the present one ended, and the shim checks a single change by itself. It testifies
only if it missed two leaders, if a replica goes backwards, if it [can't match the log's hash](bugs/A16-restored-with-memory.md), or at a roll call.

On an order's path this adds about 50 bytes to each message from a replica to a shim, a dozen to each between replicas,
and no allocation. The shim writes its memory over one small file at most once a heartbeat, and syncs it every 5 s.

## When to call the roll

The shims protect the outside systems by themselves, but a restored cell would still answer 404 for an order that it had
acknowledged, or fail one that was dispensed. So it waits for its shims first.

The first idea was to wait only when the leader was not trusted at its start. That misses three restored disks that an
operator has vouched for, and a leader that kept running while three others were restored. The rule now is that a leader
calls the roll unless three replicas have had a proposal applied since their processes started. A change of leader in a
running cell calls none. A restart of three or more replicas does, and if a shim is down that costs 3 s.

## Orders in flight on the restored disks

| option | why not, or why |
| --- | --- |
| Let them go on | The lost history has almost certainly made their calls. The simulator shows a second release. |
| Fail them | `failed` promises that no dose was released, and the nurse would order another. |
| Ask `settle` | It can say that attempt 1 is void, and the lost history may have made attempt 2. |
| Put their calls in doubt, unsent | We did this first. It left the forgotten orders out, and asked the formulary afresh. |
| **Replay the action logs before the cell serves** | See [R1](bugs/R1-replay.md). |

## A replica as a witness

A replica that returns with the lost history has committed entries that conflict with its peers'. Raft assumes that this
never happens: it takes the follower's commit index for a match, and the two logs are spliced. So every message between
replicas names the sender's last applied entry, and a peer whose history is not ours is not heeded. A replica stores no
commit index, so one that has restarted is a witness only for its last checkpoint.

## Undecodable entries

Skipping such an entry would keep the cell going, but if only one replica's copy were bad, that replica would then answer
from a wrong state. Refusing it on receipt costs each follower a second decoding, which allocates nothing for an order or
a reply. Refusing alone would leave its leader in place and the cell stuck, so the sender is ignored for three election
timeouts.
