# An order is dated by those who committed it

## The problem

A leader whose machine is frozen while two replicas are down thaws with both clocks behind, and with readings of its peers that look recent. An order that reached it then was dated 10 s early, under 8 seeds of 8
([N292](bugs/N292-stalled-replicas-date-an-order.md)). Nothing on its own machine shows the freeze, so some word from other machines, later than the order, must come before the date is used.

## The rule

A task is *undated* until an entry says that its own is committed. It may make harmless calls meanwhile, and the formulary's reply comes in that entry or a later one. So an order that is waited for waits no longer.
The date changes only on evidence that it is old:

- **The same leader** reads a counter in every acknowledgment. If its own has lost over 0.3 s against one, it drops its readings, and its next entry is a fresh tick that dates the undated anew.
- **A new leader** has seen no acknowledgment. Each replica says how much of the log it got while its own reading in the last tick was new. What three got late was not committed at once, and is dated anew.

## The options

| Option | Verdict |
| --- | --- |
| A round trip before each admission | Sound, and adds that trip to every order. |
| Followers refuse an old entry | The leader and two replicas that are now down may have committed it. |
| Every tick dates the undated anew | We wrote this first. After a stall of the whole cell, an order would be dated long after its call to the formulary, which the audit rightly refuses. |
| Only the leader looks for its freeze | We built this next, and it failed the reproduction under 4 seeds of 8. The thawed leader's entry arrives, the acknowledgments are lost, and another leader commits it. |
| A new leader dates anew whatever is undated | As for every tick: the old leader may have committed it at once, and the formulary been called. |
| Acknowledgments are judged by their wall clocks | A leader with a slow wall clock, which is one fault, would make every entry look late. |
| Judge the same leader's entries by lateness too, and drop the counters | A backlog of half a second would pass for a freeze, and each thaw holds all entries for a round of heartbeats. |

## What it costs

About 12 bytes in each message between replicas, and 3 in each entry. An order allocates nothing more, and runs no further pass unless its reply overtakes the commit. Each replica decodes a tick's header once more.
A 202 for `Prefer: wait=0`, and a task that begins with its state or a call that changes something, wait for one more commit, which the replica asks for at once.

## What is left

- An order that fails while it is undated keeps its date. It has no dose. That covers a freeze that outlasts the deadline: the order may be from just before it, and to date it anew would release a dose that nobody waits for.
- A replica forgets at a restart which entries it got late, and then claims none. So a date stands if the thawed leader is lost before its next entry, and its followers restart too.
  To claim all would date orders anew after every power cut, long after their first calls. One that has lost its disk claims none either ([N3160](bugs/N3160-blank-disks-date-an-order-anew.md)).

## Tests

Seed 42148094295158 found that an override's answer showed it undated, and then with another date. It now waits too. Seed 224022790224661 found that the simulator's own read did not wait, as the service's does.

No test was replaced. The reproduction is now a scenario with six cases, and the simulator has a new fault, a frozen machine. Four planted bugs are caught by that scenario.
