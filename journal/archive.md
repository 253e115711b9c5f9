# The archive: a store that only appends

**Problem.** [One engine's benchmark](one-engine.md) put half of the loop's time into reads of Pebble and into expiry, and as much again
off the loop into compactions. An order wrote 2,300 bytes, or 6,600 with long ids. Yet a record or a dose never changes, and they expire in the
order that they came. Nothing about them needs sorting. A prototype with hash tables showed the gain, but took 27 bytes of memory an order,
had no keyed hash, and could neither expire nor list.

This entry is about the files. Unless it says otherwise, figures are from single runs on 32 cores with a load of 40 to 110, and data in memory.
Processor times there are up to twice a quiet machine's.

## The design

There are two logs of one type, for records and for the entries of histories. An item has a group, a name and perhaps a subject:
hospital, id and patient, or chart and drug. It is found by slot, by group, by name or by subject.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does a write read nothing? | The index maps a hash to all of its items. A later item supersedes an earlier one. | Each dose pointing to the one before. The write must then find that one, which may be in a sealed file. |
| Who compares keys? | The archive stores them and checks each match, so no hash reaches the engine. | The engine. It would save about 30 bytes an order, and each of its readers could get it wrong. |
| Which hash? | SipHash, keyed for each disk. The key travels with a snapshot. Five cost under 0.1 µs. | `maphash`, whose seed can't be stored. A key in the log, which nothing needs. |
| What do replicas agree on? | Items, slots and the watermark. Each append goes into the digest. | Segments. Then the engine would have to know about files. |
| What ties files to a checkpoint? | A manifest in Pebble's batch. It has each file's length and checksum, and through them the checksum of every block. | Files that describe themselves. An older copy of one would agree with itself. |
| How are files read? | `pread`, at 1.4 µs. | A mapping. Its pages count as the process's memory, and a bad sector becomes a signal. |
| What does a start do? | It reads the sealed segments' summaries, and indexes the newest segment again from its items. | Writing that index at each checkpoint. |
| How do lists sort and choose? | Each posting has a rank and a class, and each segment its range of ranks. | A key for each state, and an index by time in Pebble. |
| What do the simulator and tests run? | The same code over a map, with segments of 48 items. | A second implementation. |

A segment has 2^20 items. To seal one takes a third of a second, within the write of a checkpoint.
Sealed files never change, and the newest only grows. `archive.FilesOf` lists them from a manifest, so a backup can copy only what is new.

| For each order | Records | Entries |
| --- | --: | --: |
| Bytes of items | 207 | 101 |
| Bytes of index | 19 | 13 |
| Bytes of memory, once sealed | 3.2 | 3.2 |

## The filters

Nearly every lookup is of a new id, which must be held against every segment. **Wrong guess:** that a processor would overlap those misses, at
10 ns each. In a virtual machine each also walks the page tables, and they cost 50. `go test -run '^$' -bench Archive ./internal/node/store -stored N` gave:

| A new id, ns | 14 million | with `Prefetch` | 50 million | with `Prefetch` |
| --- | --: | --: | --: | --: |
| One cache line in each segment's own filter | 998 | 634 | 3,040 | 2,589 |
| The same on huge pages | 680 | 467 | 1,372 | 1,644 |
| **Eight filters to a cache line** | 393 | 320 | 1,060 | 1,004 |

One new id in 2,000 passes each filter, and costs a read of a kilobyte of index. That is 0.7% of orders at 14 million, and 2.4% at 50.
It grows with the store. At a billion records the old segments' indexes would have to be merged.

| The same benchmark | 14 million | 50 million |
| --- | --: | --: |
| An old record by its id | 4.7 µs | 6.4 µs |
| A page of 100 of the largest hospital, which has a twelfth of all | 0.5 ms | 0.9 ms |
| A page from its middle | 2.1 ms | 1.4 ms |
| A page of a state that one in 100,000 of them has | 17 ms | 75 ms |
| One of its patients | 0.07 ms | 0.18 ms |

## What it gained

af07e923 ran in turn with the same engine on the archive, on a 32-core machine that did nothing else. Its host took processors away in the second and third runs.
Each was `unidose-lab engine PRESET --stored 1300000 --in-flight 10000 --orders 250000`, with records expiring. In three more such pairs, both builds printed the same hash of all calls and records.

| Preset | Store | On the loop, µs | Off it, µs | Bytes written | MiB |
| --- | --- | --- | --- | --- | --- |
| `steady` | before | 72, 115, 125 | 70, 135, 143 | 1,713, 2,443, 2,420 | 659, 552, 563 |
| | **archive** | 25, 32, 33 | 4.0, 4.5, 6.1 | 337, 337, 339 | 457, 441, 485 |
| `long-ids` | before | 91, 136, 143 | 108, 156, 153 | 5,770, 6,052, 6,104 | 668, 630, 580 |
| | **archive** | 26, 33, 36 | 4.9, 5.0, 7.3 | 467, 468, 470 | 498, 467, 523 |
| `long-charts` | **archive** | 42, 50, 52 | 27, 34, 34 | 347, 347, 390 | 508, 471, 497 |

Runs that short seldom include a seal. These are single runs of two million orders with 50,000 in flight, on the busy machine.

| Preset | Stored | On the loop, µs | Of that, lookups and appends | Off it, µs | Of that, checkpoints and the collector | Bytes written | MiB | Restart, s |
| --- | --- | --: | --- | --: | --- | --: | --: | --: |
| `steady` | 14 million | 31.6 | 2.1, 1.7 | 11.4 | 2.8, 6.4 | 380 | 864 | 1.9 |
| `huge` | 50 million | 33.3 | 4.3, 1.7 | 13.4 | 3.1, 7.5 | 390 | 1,093 | 2.3 |
| `long-ids` | 14 million | 32.0 | | 12.5 | | 528 | 1,086 | 1.8 |

So each further million takes 6.7 MB. What is left on the loop is the tasks and the rules. The collector's time is the tasks' too, since the archive has hardly a pointer.
At 14 million the archive holds 160 MB. The first two rows had a fixed limit on the heap, and the last one that follows the live heap, which may be why it is over 1 GiB.

`cold`, with 3 million stored, stalled the loop for 1.7 µs an order, where it had been 27 to 38. The benchmark now reads old records off the loop, and takes an old resend for a read, as a replica does.

## Long charts miss their target

A dose costs one read wherever it lies. With charts of 920 doses an order reads about three, and one order in a hundred is followed by a read of a whole chart.

| µs an order, from profiles | The rules' lookups, on the loop | Whole charts, off it | Bytes written | MiB |
| --- | --: | --: | --: | --: |
| Entries in compressed blocks | 11.1 | 28.2 | 302 | 426 |
| **Not compressed** | 8.8 | 22.8 | 352 | 443 |
| Most of them kept in memory too | 6.2 | 14.3 | 352 | 538 |

With short charts those are 2.1 and 0.3. Even memory leaves a few misses for each dose, and a day's doses of a busy cell would take 200 MB, so we dropped that.
Only files that are sorted by patient would do much better. They would need small segments and merges, which is what we had left Pebble to avoid.

## Smaller things

- **Linking items sixteen at a time,** so that their misses overlap, took appends from 1.40 to 0.95 µs, and lookups from 1.53 to 1.97. It was reverted.
- **The collector** gave the indexes room for garbage like any live memory, so each million orders would have cost 16 MB and not 6.4. They are now exempt.
- **Snapshots** sent a segment again whenever it had grown. With 16 MiB that was harmless. With 300 MB no round would ever have been short enough, so a round now sends only the new end.
  The receiver indexes the newest segments before the loop is asked to install them.
- **Nothing reads a record as it expires any more,** so damage in a sealed file showed only when it was read, or sent in a snapshot. That was [N550](bugs/N550-damage-gathers-unseen.md).

## The conversion

Records keep their slots. Four goroutines plan them, since only the rules know a record's patient and date, while another writes.
The few keys that stay are copied into a new Pebble database. To delete the others would have left a compaction of 30 million keys for the first minutes of service.
Format 7's charts go straight into the archive, and are no longer split into format 11's keys first.

We filled one disk through each old build's engine and store, with 14.1 million orders, and hashed its export.

| | Took | Peak memory | Export |
| --- | --- | --- | --- |
| Format 11 | 46 s, and 71 s at a load of 110 | 730 MiB | the same hash |
| Format 7 | 86 s at a load of 110 | 740 MiB | the same hash |
| Format 11, with 180,000 of 300,000 expired | | | the same hash |

This step uses the engine and the rules, which no other does. Whoever next changes how a record is filed must first move `engine.Importer` into `migrate`.

## Faults

The store's tests cut the power before each operation on a file, and fill the disk at each. The archive's flip every byte of every file, and cut each at every length.
A conversion that was killed at four moments, and one that filled its disk, each gave the same export when they were run again.

With segments of 2,048 items, `unidose-lab chaos --faults replicas --rate 1500 --count 75` passed over 181,832 orders. A replica sealed 177 segments in that run, and ten snapshots were installed.
With 512, so did `chaos --cells 2 --count 50`.

With two seconds added to each read of a record's block, three resends of old orders took 4 to 6 s each. The slowest of 4,100 new orders beside them had 177 ms added, against 113 in a calm run.
A cancellation, an override or a differing resend of an old order still reads its record in the engine, as the rules do a patient's doses.
