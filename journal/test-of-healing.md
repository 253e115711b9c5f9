# An independent test of healing

An independent model, which wrote none of them, tried spares, `balance`, `retire`, `reconcile --logs` and full disks on real processes.
It found four faults, and none lost an order or doubled a dose. All four are mended:
[N2700](bugs/N2700-spare-leaves-a-stream-hanging.md), [N2701](bugs/N2701-move-onto-full-disks.md), [N2702](bugs/N2702-full-disks-bar-retire.md) and [N2703](bugs/N2703-full-spare-takes-a-name.md).
Three lay between two features that were built side by side: full disks on one hand, and moves or spares on the other.

## What is promised, and what came of it

P118 to P122 are new in [the saved list](../outsider/promises.md). The `heal-` scenarios hold each record to them, and to all the older rules.

| Promise | How it was tried | Outcome |
| --- | --- | --- |
| A spare takes a silent name with no person, and no order fails | The holder was killed, rebooted, emptied, rolled back, paused, cut off, or cut from all but the shims | Held, but for N2703 |
| Two machines are never two votes | It returned as the handover was due, given, taken or done. Three machines with two names were left alone | Held |
| No acknowledged order is lost, and no dose doubled | The spare died as it caught up. The whole cell crashed or rebooted. Two more disks were emptied | Held |
| A disk is erased only once a successor has caught up | The old machine's folder was watched while its successor was dead | Held |
| A spare has no data, and answers 503 | Clients sent to every machine, through each door | Held, but for N2700 |
| No zone has three, and the spares come back | Each machine's status, twice a second | Held |
| `balance` and `retire` may be killed, and fail no order | Two balancers during a handover. `retire` after a lost zone | Held |
| Redirects follow a name, those of a retired cell too | By hand | Held |
| Full disks cost only 429s | `full-disks`, and by hand `move`, `balance` and `retire` beside a full cell | N2701, N2702 |
| `reconcile --logs` takes each log for its own instance | By hand, after three handovers, with one log missing and two swapped | Held |

Of 19 runs of the eight scenarios, at about 40 orders a second on a machine that was starved throughout, 13 held, with 85,000 orders. One showed N2700, one gave no verdict, and four are [below](#where-the-new-scenarios-were-wrong).
None broke a rule of safety. Three scenarios were played again after the last fix.
A build that erases at once was caught by `heal-relapses`. No build with a double vote was put to these scenarios.

**Not tried:** dead name servers, the time of a large catch-up, full disks amid the drawn handovers, and a new Go client that knows only addresses which have lost their names.
A spare has no log, so it can't send such a client on. The manual says to list the spares from the start.

## The cell that stops while a spare catches up

It does stop, with the old holder back and its disk whole. The contract promises service to three trusted *replicas*, and says that a machine whose name is taken is a spare. So no promise is broken, but for that minute a spare makes a cell weaker.

Nothing is lost, and no restore is needed. The cell goes on once either of the two returns, or both are started on empty disks, and `status` says so. Three disks are then blank.
That is safe because each commit since the old holder fell silent took three of the other four, and so one of the two that are left.

It was not mended. These ways were weighed:

| Way | Why not |
| --- | --- |
| The old holder counts again | The survivors can't know that the successor has never counted. And only a committed entry may hand a name back, which takes the majority that is missing. |
| The spare counts at once, as a new member of Raft does | It must prove that it has promised nothing under that name, through a restart. It would also vote before it has caught up. |
| The spare catches up first, and the handover comes second | This is the right one. It needs a second link for one name, a new model, and patients' data at a machine with no name. |

By reading, the argument above has one gap. The old holder may return in the instant of the handover, and acknowledge that entry in place of two replicas that lag.
If both other disks that have it are then lost, an entry is forgotten with two lost disks, and the cell is fenced if a shim remembers. [The guarantees](../docs/guarantees.md) count the spare as a lost disk for this reason. It was later reproduced and mended, as [N2820](bugs/N2820-ousted-machine-commits-its-ouster.md).

## Seen, and left

- A machine that holds another's name, and whose `holders` file is damaged, exits once with a complaint about its label. It had heard the holders by then, and its next start served.
- A spare that takes longer than `replace_after` to start loses the name to the next. With 4 s, slow links and a starved machine, one name changed hands six times.
- `balance` moves no hospital out of a cell whose disks are full. `move` and `retire` do.

## Where the new scenarios were wrong

- In the first `heal-losses`, 166 orders were never admitted. Every attempt was answered, but the senders spent their last 50 s on spares too. After the last fault they now go to the holders. The rule and its time are the same.
- With seed 7, `heal-losses` twice acknowledged nothing for 5 to 7 s. The successor was one of the last three, and its links still had the round trip of 500 ms that serves to aim at a stage.
  The cell elected a leader over them, and each order then took over 2 s. Those links are now mended as the two are killed, and the rule is the same. See [the second reading](second-reading.md).
  In that run 159 orders were also left unfinished. The one that was traced had not been sent again, since the senders were starved. Nothing was changed for that, and it did not recur with that seed.
  At 6d0a5a9f that seed held again, with 9,777 orders, and so did `heal-returns` with 6,581. Each ran once, at a load of about 300 on 32 cores.
- `heal-retire` waited for machines that it had yet to start, and `heal-balance` made reads that it left out of its record.

## A second reading of a changed test

`TestAWithdrawalThatComesFirstStopsWhicheverFollows` is as strict as it was. It had demanded that a dose's cancellation ask for no change of a prescription, which was the cause of [N2660](bugs/N2660-stop-with-a-parent-is-lost.md).
It now demands that the change leave revision 0. Every stored change raises the revision, so nothing was stored. A stop of the dose's id, or of its parent's, would show as `stopped`. The ACKs and the list of cancellations are unchanged.
