# The engine on a store that only appends

**Problem.** [The archive](archive.md) can append, find and drop its oldest items, and nothing else. The engine did more. It deleted an id when its record expired,
marked a record that had lost its id, rewrote a drug's doses at each new one, and read each expiring record to prune its chart. By
[one engine's profile](one-engine.md), those reads and expiry were half of the loop's time.

Unless it says otherwise, a figure here is from one run on 32 cores with a load of 50 to 70, where processor times are up to twice a quiet machine's.

## What replaced each rewrite

| Before | Now | Not chosen |
| --- | --- | --- |
| A key for each id, and a mark on a superseded record | An id belongs to a task in flight, else to a parked one, else to the newest record. | A tombstone where a task takes an id back. That task is in flight, so it already hides the record. |
| Expiry read each record, for its date and its keys | A *cohort* sums up the records of one tick as they are filed. It expires just when each of them would have. | A summary for each 1,024 slots. A quiet cell would keep records for days too long, and raise the date of refusal in jumps. |
| A dose rewrote its drug's list | It is one item. | Writing the drug's whole list with each dose. A read would be one item, but a write would have to read, and cost 100 bytes more for each earlier dose. |
| Incidents, moves and replays rewrote lists | A retraction names the item that it takes away. A move appends only what differs. | An item that replaces all before it. A move brings a chart again with each of its records. |
| Pruning, once no task could count a dose | Doses are kept for the retention, in *eras*. A reader skips the eras that are too old for it. | Expiry after the window. A replay runs tasks that are days old, and they read days-old doses. |
| A mark of each record's patient, all of which the trail read | The archive's index | |

**Wrong guess:** that the oldest task which holds a claim could simply hold back the expiry of all doses, since nobody leaves a doubt open for a week.
The soak's small twin has such a doubt, and failed: 20,000 orders left 1.2 MB. Expiry now files again the few doses that such a task may read.

**Wrong guess:** that an era could be dated when it opens, by the latest admission that it will take. A chart then outlived its last record by up to 90 minutes, and three tests said so.

A move now carries only the doses that can still count, unless it is made again for a replay.

## What it gained

`unidose-lab engine small`, with 2 million stored while they expire. The first row is from the earlier entry, and so from another hour's load.

| | In flight | Loop, µs | Off it | Allocations | Bytes written |
| --- | --: | --: | --: | --: | --: |
| Pebble, with 1 million stored | 20,000 | 88 | 52 | 73 | 1,316 |
| The archive, and [plain JSON](plain-json.md) | 20,000 | 29.3 | 5.1 | 13.2 | 283 |
| A later build: ids are prefetched, a record is encoded once, and doses are not compressed | 10,000 | 27.4 | 7.5 | 10.1 | 458 |
| The same with 64-character ids | 10,000 | 31.5 | 10.0 | 10.1 | 588 |
| The same with charts of 920 doses | 10,000 | 46.6 | 35.3 | 28.7 | 449 |

These runs measure 300,000 orders, so a segment's index weighs on the bytes of whichever run seals it. The archive's entry has those of longer runs.
The profiles say what each change gained by itself:

| µs an order on the loop | Pebble | The archive | The later build |
| --- | --: | --: | --: |
| Expiry | 24 | under 0.2 | |
| Adding a dose | 11 | 0.9 | 0.9 |
| Filing the record | 5 | 1.7 | 1.7 |
| Finding that an id is new | | 0.9 | 0.4 |
| Finding a drug's doses | | 1.1 | 0.6 |

**Long ids cost the loop 15% more, and long charts 70%, where 25% was the target.** Of their 18 µs, 9 find about three doses, each by a `pread` of its own.
Decoding them for the rules takes 2. Another 5 walk lanes, because the benchmark makes charts long by giving few patients many orders at once.
So free reads would still miss the target. Off the loop, the cost is that of the clients who read whole charts.

## Reads and resends

A client's read passes through the log, and then takes a view of the archive on its own goroutine. The first version took a whole view, which copies the
keys that were lately written. That is nothing in a calm cell, and tens of thousands while orders are being parked.

A resend in the log would make all five engines read the record. So the door asks the filters, and answers a plain resend by a read. Anything else, such as another
order under that id, goes through the log as before. Warming the page before proposing was not chosen, since the other four replicas' pages would stay cold.

## The list

Records are stored as they end, and listed as they were admitted. A parked order may end hours late.

- **A chain for each hospital, read backward,** can't tell when to stop: one late order makes every page read all that came after it.
- **Blocks of slots by time in Pebble** would work, but the archive's postings already had room for a rank and a class. Those are the admission's millisecond and the state.
- **The admission number in the rank's low bits** wraps around, and would misorder a tick. So a page reads the hospital's whole tick at its edge, and sorts that.
- **A cursor that is a slot** would mean nothing for an order in flight, or after a move. It is the time, the count of moves and the admission number.
- **Parked orders** have eight bytes each in blocks. Two more sorted keys each would have doubled what an outage writes.

`go test -run '^$' -bench ListOfFourteenMillion ./internal/core/engine` has short records in memory, and a hospital with 2.3 million of them, 2,200 to a tick.

| A page of 100, ms | Latest | Deep | A state of one in 100,000 | A patient | A small hospital |
| --- | --: | --: | --: | --: | --: |
| Asking the index for four times as many until the tick is whole | 4.8 | 38 | 29 | 0.3 | 0.3 |
| **Asking for the rest of the tick, and checking only the page for later copies** | 4.0 | 19 | 31 | 0.6 | 0.7 |

A rare state walks all of the hospital's postings, so it grows with that hospital. The engine itself walks the tasks in flight for each page, which was not timed.

In a real cell at 8,000 orders a second with billing away, we paged through one hospital's 18,672 orders, 14,546 of them parked. We did so again while they drained and the leader was dead.
Each walk had each order once, in order. A page of 500 took 20 to 38 ms from Python, with its handshake.

## The commands

With 3 million stored, `export`, a day's `reconcile`, a `move` and `unfence` took 132, 91, 187 and 142 s. The target was a tenth.

| Command | What changed |
| --- | --- |
| `export` | A page has 2,048 slots and not 256, and up to eight are asked for at once. A record is decoded once, outside its scan's turn. |
| `reconcile` | It reads the newest records first, and stops once every line is matched. Choosing records by the log's times was not tried, since a system's clock may be a day wrong. |
| `move` | It reads only its hospital's records. It freezes after a pass with few of those, where it used to count every hospital's slots. |
| `unfence` | Lines are parsed on many cores, as are the lanes' counts. The systems are surveyed side by side, and so are the hospitals' homes. |

`unfence` still follows the size of its logs and of the cell. It demands every call that the cell remembers, which is what shows that a log is whole.

**Tried, and taken back:** an eighth of the machine for scans, in place of half a core. An export of 150,000 took 0.56 s and not 1.05. But a test holds that a flood of scans gets half a core.
Only a cell in a replay, which serves nobody, now scans without rest.

| Seconds | Stored | `export` | A day's `reconcile` | `move` | `unfence` of 9,000 orders |
| --- | --: | --: | --: | --: | --: |
| Export decoded within its turn, and one log at a time | 150,000 | 1.05 | 0.9 | 1.0 | 4.9 |
| The same, on a machine by itself | 620,000 | 4.6 | 1.3 | 1.2 | 17.1 |
| **As it is** | 150,000 | 0.63 | 1.1 | 0.6 | 2.2 |

The second row was meant to have 3 million. One `unidose load` offered 30,000 orders a second for 100 s to a cell with default settings, and only 620,000 got through. We did not find out why.
So the target was not measured until [later](moving-charts.md). At the last row's pace, an export of 3 million would just meet it, and `unfence` may well not.
