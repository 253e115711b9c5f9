# Logs that are whole on the operator's word

[N2080](bugs/N2080-stale-log-fails-a-released-order.md) left five wrong answers for a restore in which every shim's disk is lost too. This says which can be ended, and which only a person can.

## What can't be known

`unfence` sees the backup, the logs and the clocks. A system without `settle` can be asked nothing that does not act. Take any run, and copy the logs at a time T after the backup.

- **Run 1.** The site is lost at T, so the copies are whole.
- **Run 2.** The site serves on, and is lost later. The operator gives the same copies.

Both are restored at the same moment, so every byte that `unfence` sees is the same, and it does the same in both.

| At T | Run 1 needs | Run 2 needs |
| --- | --- | --- |
| (a) An order of the backup has no position. The formulary has answered, and later orders have overtaken it. In run 2 its dose then leaves. | A final answer, and no dose has left. | Anything but 424. |
| (b) Nothing is in flight. In run 2 one more order comes, and its dose leaves. | Its patient's whole limit is free. | That dose counts. |
| (c) A forgotten order's dose has left, and its bill is on its way. In run 2 it arrives. | The bill is made. | It is not made. |

No one answer suits both runs. So the cell must either stop for a person in the honest run too, or believe the logs. Another cell's later lines in a shared log would tell the runs apart, but a cell may have no neighbour.
A blank spare's marked log gives the same pair: the system did nothing before the loss, or the machine that did is gone.

**(e) A false `--lost-at`.** In run 2, let the operator name T. That is true in run 1, so it can't be refused. A time before a logged call is false in both, and can be.

## What was done

| Change | What it ends |
| --- | --- |
| A marked log with no action gets `SYSTEM:pending` for any call, not only for a first act. That deletes a condition. | (d) A blank spare's log repeated a pending bill. It costs a `--despite` if billing has never answered since the cell began, as a forgotten order's bill already did. |
| An order with no position passes without a sign only if the logs have a call of it. | (a), where the copy was made while the order still waited at the formulary. |
| `--lost-at` is refused if a log has a call of the cell from over 5 s later, and no mark or shim speaks for a cabinet's log. | (e), for a wrong day or time zone, unless the copies are older still. |
| The command names each such log and where it ends. At a terminal it waits for `whole` to be typed. The act lists the logs. | The word was one line of output, which came as the command went on. |

## What else was weighed

| Option | Verdict |
| --- | --- |
| `--despite` for every log that nothing shows whole | It is the one rule that leaves nothing assumed, and would delete `pending.go` and the search for callers of an empty log, about 150 lines. But the documented command would then fail at every site without `settle` that loses its shims, with honest logs. So a script's `--log` stays its word. |
| Put (a) and (c) in doubt | Under load an honest restore nearly always has both, so each would leave orders waiting for a person. An order with no position has no call's id to doubt. |
| Forget the order of (a), so that its resend gets 422 | It ends the false 424. But the backup has acknowledged that order, and an honest restore would lose it. |
| Run the rules, to see if (a) was rejected | A daily limit depends on an order of events that no log has, and a cancellation is in none. Honest restores would still be refused. |
| Refuse every `--lost-at` that the logs contradict | Where the cabinets' logs are marked or witnessed, no dose can leave twice by it, and drills use it to skip the wait. A cancelled order that is dated ahead can still leave. |
| Hold `--lost-at` against the backup's time too | The backup's calls must be in the logs, so that adds only the time for which the cell was idle before it. |

A spare's log that already has another cell's calls is not named, since it has its mark and an action. It is refused if the backup knows of any call that its system performed.

## Tests

Each new test in `operator/` fails without its change. On real processes, with every disk lost: a blank billing spare, a copy without an overtaken order's lines, and a false `--lost-at` were each refused, and whole logs then passed with no flag. At a terminal, `yes` and an end of input left the cell fenced.

`TestABillThatHasWaitedSinceTheCellBegan…` passed by the mark, and now needs the word. Tests that skip the wait by a false `--lost-at` add `--despite lost-at`, and check the same afterwards.
