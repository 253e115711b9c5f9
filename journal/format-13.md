# Format 13

## The problem

Probation, voids, identity, restores and time all got new rules at once. To roll to them with no stop, the build would have had to decide as libraries 0 to 2 did until `upgrade`.
That meant keeping 76 tests of the version, and about 1,750 lines of old rules beside the new. A clean stop keeps none, but it must be short: a deadline is 30 s,
and only an outage of under half of that is promised to fail no order. The conversion from format 11 took a minute for 14 million orders, since it wrote every record again.

## The conversion

| Option | Verdict |
| --- | --- |
| Library 3, with no stop | Two behaviours in every new package, for a release. |
| A new state, as from format 11 | A minute, and one and a half times the room. |
| Change the checkpoint in place, and then the label | A crash between the two leaves a disk that neither build opens. |
| **Link the tables and the archive into a new folder, change the checkpoint there, and commit by the label** | Chosen. It is the [earlier way](migration.md) with no copy. Only Pebble's own log and manifest are copied. |

A backup goes through the same step, during `restore`. A later backup goes on from its pieces, since records are alike in both formats.

Two things that a raise from library 0 did needed a new home:

- **The doors' agreed text** came with the raise. Each replica converts by itself, and their files may differ, so the conversion can't supply it.
  The leader now puts its own text into each entry until the cell has one. The engine takes the first, before that entry's commands. So no order is admitted without one, and no command is needed.
- **A fence of library 0** had not noted its slot, and the raise estimated one. A fenced disk is now refused, and a restore raises its fence after the conversion. So that went, with the raise by `unfence`.

## What it takes

Five replicas of ecc3a521 shared one machine and one disk, with a load average of 70 to 140 on 32 cores, and a warm cache. `load` ran across the stop, and each audit was clean. Each row is one run.
The large disks were real ones, padded through the archive's own writer to 14 million records and as many doses, with new ids: 4.7 GB. The sealed files were shared by the five.

| Stored | Orders a second | The stop | Shims and replicas end, s | Converting, s | Start to all five ready, s | In all, s | Failed |
| --: | --: | --- | --: | --: | --: | --: | --: |
| 3,000 | 500 | At once | 3.4 | 0.3 | 1.0 | 4.3 | 0 |
| 3,000 | 1,000 | At once | 3.4 | 0.5 to 0.7 | 1.3 | 4.7 | 0 |
| 14 million | 1,000 | At once | 3.3 | 1.0 to 1.2 | 3.6 | 7.0 | 0 |
| 14 million | 3,000 | At once | 3.4 | 1.7 to 1.9 | 4.2 | 7.6 | 0 |
| 14 million | 3,000 | At once, with the steps for keys, voids and credit | 3.4 | 1.1 to 2.0 | 4.7 | 8.1 | 0 |
| 3,000 | 1,000 | At once, and 10 s more | 3.4 | | 0.8 | 14.2 | 0 |
| 14 million | 1,000 | One by one | 10.2 | 1.4 to 1.7 | 81.7 | 91.9 | 0 |

In the last row three replicas served meanwhile. The other two had missed the last checkpoint, and took 4.7 GB each by snapshot. So the manual asks for a stop at once.
Three of the seconds are the old build's own drain. No record is copied, but the cost is not quite flat. The conversion opens the archive, as every start does,
to see that the rules take the orders in flight as before. That reads each segment's summary, and indexes the newest segment.

**Deadlines run on through the stop.** To stop them would let a longer stop fail nothing. But a sender is promised that no dose leaves later than its deadline, and may have given it by hand by then.

## The check

A refusal that is found after the stop costs the 15 s. `upgrade --check` uses the nodes' own loaders, so it can't fall behind them, and it goes on past an invalid setting to the mappings, the disks and the cells.

- Its first guess at the room for a new log was 768 MiB, where 36 are taken. A machine whose disk was nearly full showed that false refusal.
- It does not convert a copy for trial. A running replica's files can't be copied at one instant, and its orders in flight are not those of the stop.
- It does not open the application's doors, since their code may listen or write.
- It can't see what senders send. The changelog lists the answers that change.

## What else it showed

- **A damaged disk was set aside at once.** Format 12 mends damage from mirrors and peers, even on all five disks, and the conversion would have given all five up.
  It now uses the mirrors. For any other damage it waits as an unclean disk does, and sends the operator back to the previous build if its cell needs it.
- **`restore` into a new folder threw away a configuration that it refused,** so one from before a new refusal could never be mended. It now comes back, with its faults listed.

## Tests that were replaced

| Old | New |
| --- | --- |
| The cells of format 12 opened as they were, and were then raised. Their orders were sent again before and after. | They are converted. The same orders are read and sent again, and `upgrade` and `settings` must find nothing to do. ecc3a521's own are added, and all three now take a crash at each step of the conversion. |
| `unfence` raised only a backup of library 0. | Each release's backup is at library 3 after `unfence`, with its agreed text. The next backup to the same place must pass `--verify`. |
| A damaged old disk is set aside by the conversion. | It is left byte for byte as it was, and set aside only once three peers have converted theirs. |
| A raise is proposed with its replica's agreed text. | All five take the leader's text, though each has another, and take it once. |
| A new cell with no `version.json` stays at library 0 until it has lost an order. | Such a cell, and one whose folder says library 2, begin at library 3. |
| An order that passed a padded code at library 0 ends as it began, after the raise. | The same, from the state that ecc3a521 saved, through the conversion. |
| The simulator's sweep that raised the library | Its seeds go to the sweep that raises the rules. The simulator has no disks to convert, so the checker's `format-12-first` and `format-12-last` convert under load, with the kills and bounds of `format-11`. |
