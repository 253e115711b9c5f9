# `status` names the command

**Problem.** With one machine down and a zone's power blinking, four replicas ran with whole disks and the cell stayed at 503. `status` said only "has no leader". A halt gave one word, to be looked up.

| Option | Verdict |
| --- | --- |
| Each replica says what it waits for | It can't tell a peer that is down from one that it is cut off from, and the advice would be given five times. |
| **`status` works it out from the five answers** | Chosen. Each already says whether it is trusted and whether its disk is lost, and the rule is short: three trusted replicas, or all five. |

`vouch` can lose orders, so it is named only when it would end the wait, never for a disk that is known to be lost, and after the safe remedy of starting the missing replica.
With no leader, that comes before any halt's remedy, since no command could be committed.
