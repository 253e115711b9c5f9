# Rules that read top to bottom, in an engine that can be saved

**Problem.** The rules of an order should read like the contract, but an order waits four times, and a checkpoint or
snapshot must carry it at any of those points to a replica that then numbers its calls exactly as its peers do.

| option | why not |
| --- | --- |
| A goroutine or coroutine for each order | Reads best, but a stack can't be saved. |
| An explicit state machine | Can be saved, but the rules are scattered over handlers. |
| **Run the rules again from the top** whenever something they waited for happens | Chosen. A call that was made returns its agreed reply, so the saved state is the replies, one memo and one flag. |

These were weighed on paper, not built. Running from the top costs little: an order's time goes to
[waiting for memory](capacity.md).

**Waking is not state.** Who was woken, and who waits for what, is not saved. The engine always runs the lowest
position that can go on, and a run that can't go on changes nothing, so the result depends on the saved state alone.
A missed wake-up would show as a differing digest after a restore, and the engine's tests restore after every entry.
This ruled out one early idea, failing orders by the number of *waiters* on a system: stale waits differ between a
restored replica and a live one. The count is of calls declared *needed*, which is saved.

## Where we left the design

- **Settings go through the log.** A replica that replayed its log under an edited deadline would decide differently
  than it had before.
- **A call's time is counted in ticks**, and only the deadline by the clock. Otherwise the jump of time after a lost
  majority would put every call in doubt at once.
- **Reads go through the log** as empty proposals. Raft's ReadIndex would count heartbeats from suspects.
- **A proposal takes effect once**, by a sequence number for each replica. A late copy could otherwise admit an order
  just after its client was told 422 for being too far ahead.
- **One `retention`** covers records and doses. A chart is pruned when its records expire, with no second index.
- **Fair shares are one rule**: a hospital may hold no more than is still free (`internal/core/fair`).
