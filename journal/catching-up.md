# Catching up, and soaking, at tens of thousands of orders a second

## The log that waits for a snapshot

**Problem.** A snapshot [chooses its checkpoint last](segments.md#snapshots-in-rounds), so that the log need not last for the whole transfer. But the core did not know that.
All four replicas kept the log in memory from the snapshot's start. We found it by reading. Fourteen million orders take about 100 s to send while 50,000 a second come in, which is gigabytes of log.

| Option | Verdict |
| --- | --- |
| Sending faster | It only moves the limit, and costs the leader's tasks. |
| Keeping nothing until the shell says that it has chosen | Its word could come after a trim. |
| **The shell says twice a second that it has not chosen yet** | Chosen. A word that is late or lost only keeps more log. |

We slowed the sender to 7 MiB/s, and ran `wiped-busy --orders 600000 --rate 6000` with and without the change, side by side. Each replica was back in about 46 s.
The largest log on disk was 41 MB with it, and 67 without. Memory around the wipe rose by 10 MiB with it, and by 53 without. The machine was too starved for their waits to mean anything.

## The wait meanwhile

These are of `wiped-busy --orders 450000 --rate 33000 --skew 1 --hospitals 6100`, in turn, on 32 cores that did nothing else. All five replicas shared one disk.
About 750,000 orders were stored at the wipe, so the transfer is too short for the change to show.

| | Back after, s | Calm p99, ms | p99 meanwhile, ms | Times calm |
| --- | --- | --- | --- | --- |
| Before the change | 13.9, 9.9, 7.5 | 266, 165, 105 | 3,737, 147, 99 | 14.0, 0.89, 0.94 |
| With it | 10.9, 9.2, 10.1 | 166, 294, 80 | 320, 112, 103 | 1.92, 0.38, 1.28 |

No order failed. **Two runs of six missed the target of 1.5.** That build was beyond its capacity at this rate, as its calm waits show. The worst run had 62,000 orders meet a 429, and we did not find out why.

The full size has not been run. It is `wiped-busy --rate 33000 --preload-rate 50000 --skew 1 --hospitals 6100`. By the small runs, its files take about 4 kB an order, or 70 GB in all.

## The soak

One run of `soak --rate 15000 --duration 8m --skew 1 --hospitals 6100` had a clean audit over 7.2 million orders. The machine's load was over 100, and 318,000 orders were refused as invalid.
The driver was up to 20 s late, which is that row's whole window, so we take them to have been too old.

| Mean MiB over each sixth | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --: | --: | --: | --: | --: | --: |
| The leader's memory | 460 | 578 | 601 | 629 | 619 | 606 |
| Its disk | 245 | 540 | 547 | 573 | 596 | 600 |

The row counts both as flat. The disk's last 60 MiB would fit two more of the logs that Pebble keeps to use again, but we did not check that. It has not been run at 50,000 a second.
