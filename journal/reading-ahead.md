# Reading ahead

**Problem.** Every order waits while an engine reads a file. It still did so for a patient's doses, and for the record behind a cancellation, an override or a resend that differs.
With long charts those reads took 9 µs an order even from the page cache. With two seconds added to each read of a record, one cancellation stopped the cell.

An engine can't put such a task aside until the bytes come. Replicas number their calls by where in the log each task goes on, and their disks differ. So it can only start the read earlier.

| Option | Why, or why not |
| --- | --- |
| Warm the page cache from each entry as it is appended | An entry is applied one or two milliseconds later, which hides only a quick disk. Each request would be decoded and planned twice, and the engine would still make the system calls. |
| Keep a window's doses in memory | It is a seventh of all that are stored, so each million orders would cost about 15 MB more. The limit for everything is 8. |
| Have the door read first | That warms one replica of five. |
| **The engine says what it will need, and is handed the items** | An admission comes a whole call before the rules read the chart. For a record, the door sends a *notice* through the log, and waits a little. |

A *readahead* searches the archive as it was at one slot. Items never change, so the engine then searches only the later slots, and checks names, expiry and the window itself.
A readahead that is late, fails or is never run changes no answer. In the simulator two replicas always read ahead, two never do and one does by turns, so their digests hold that on every seed.

After a notice the door waits for 10 ms, and for one and a half times as long as its own read took. It does not wait for the other replicas' word, since a slow one would then delay every cancellation.

## What it gained

In a real cell, `strace -e inject=pread64:delay_enter=2s` slowed each read of the records on all five replicas. Ten new orders a second were sent beside each command. The slowest of a calm run took 0.53 s.

| | Before | Now | The command itself now takes |
| --- | --- | --- | --: |
| A cancellation | No order was acknowledged | All were, within 0.55 s | 5.1 s |
| An override | the same | 0.56 s | 5.5 s |
| Another order under an old id | the same | 0.58 s | 7.0 s |

With charts of 920 doses, the loop's reads went from about 9 µs an order to 2.4, and the readahead takes 9.3 beside it. So that work has moved, and none was saved.
With short charts the loop's part went from 0.7 to 0.3, for 0.5 beside it. Those are from profiles on a busy machine.

**Wrong guess:** that to start a goroutine after each entry would cost nothing worth counting. The wake-up took the loop 0.2 µs an order with 300 orders to an entry, and a real cell has 25.
A busy engine now gathers its reading for 10 ms.

## What still reads on the loop

- **A new id that passes a filter by chance.** That is 0.7% of orders with 14 million stored, and costs a kilobyte of an index. Each disk has its own filters, so no door can foresee it.
- **Doses of a drug that interacts.** The plan names only the order's own drug. A readahead spends up to a thousand more reads a second on whole charts, which covers about a hundred orders a second.
- **Rules that read a history before their first call,** since there is then no time.
- **Plain `State` and parked tasks,** which are in Pebble. A value there can change, so the same trick would need a check of its own.

A client's read of a whole chart never touches the loop, but costs a `pread` for each dose. With 920 doses and one read in a hundred orders, that is 29 µs an order.
To sort each checkpoint's doses by patient would hide that in the benchmark, whose patients get fifty doses a second. It would do nothing for a real chart, so we did not build it.
