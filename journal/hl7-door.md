# The HL7 door's speed

**Problem.** An order cost about 470 µs more over HL7 than on the JSON stream, with the driver's smallest message. In enhanced mode it passed through the log twice.
The targets were 80 µs over the stream, and 50,000 orders a second at a p99 of 50 ms. **Both are missed.**

The driver gained `--real`, whose messages have 1.6 KB in 17 segments, and `--original-mode`.

## One reading, made cheap

There is still one reader. It worked the same things out again for each field: the field's name, its rule, its shape's patterns, a copy of the site, and a `big.Rat` for each comparison.

| Each after the one above | Allocations: least, real | Thousands of instructions, by `cachegrind` |
| --- | --- | --- |
| Before | 309, 985 | 415, 1,252 |
| `er7` shares its delimiters, reads a value in one pass, and has no regular expression for a name or a time | 253, 851 | |
| Tables for sources, rules, shapes and names. An amount is two integers while it fits. | 44, 78 | 135, 309 |

The profile is now flat: nothing has a tenth. A frame is copied in pieces and not byte by byte, and the cell's text of keys is no longer hashed for each message. Neither was measured alone.

The earlier reader and this one were given 60,000 spoiled messages, under three sets of tables. They agreed on every ACK, order, digest, verdict and cancellation, to the word.
`TestSpoiledMessagesAreReadAsTheyWere` keeps the earlier one's digest of 4,000. Its cell is a fake, so it shows nothing of resends.

## Once through the log

| Option | Why not |
| --- | --- |
| Ask again by a read | A read passes through the log too. |
| A second request that only watches the task | The task may end between the two, and then needs a lookup. |
| One request with a long wait, and a signal on the way | Its wait for admission would be as long, and a sender would hear nothing for two minutes. |
| One request with two answers | Chosen. |

The first answer comes where the record so far used to, so it too waits for the task's date and for three digests. It has no record, which the engine's thread had to encode.
Only the request that admits a task is followed so. A resend takes the old way, with all its checks. The two answers may arrive in either order, and the first may be withheld.

One token may hold about 28 MB of the port, and a real message was charged 14 KB while it waited. That is 6,000 orders a second at a replica. A running order now has no goroutine, and keeps only its header: 4 KB.

## Figures

`bench capacity --skew 1 --duration 3s`, three runs in turn on a quiet 32-core machine, with no PGO.

| | The nodes' µs | Added p99, ms |
| --- | --- | --- |
| 20,000/s, the stream | 316, 318, 290 | 32, 33, 30 |
| `--door hl7 --real`, before | 1,014, 920, 929 | 1,030, 165, 100 |
| The same, with both changes | 665, 656, 634 | 63, 50, 42 |
| 40,000/s, the stream | 177, 175, 180 | 146, 185, 145 |
| `--door hl7 --real`, which served 30,000 | 465, 479, 462 | 1,435, 1,586, 1,305 |

A real message costs about 340 µs over the stream, and cost 640. The stream itself misses 50 ms at 40,000, where one cell's engines are full.
A connection sends nothing until its CA, so as commits slow down, the driver's 1,000 connections bound the rate.
Neither original mode nor 50,000 a second was measured there.

Of the last row, reading has about 105 µs, the two writes 48, the scheduler 47, submitting and the first ACK 35, the read 23, and the second ACK 28.
**The wrong guess was that instructions would predict the time.** Reading takes about twice as long there as in a loop, probably since each message starts on a core that has just woken.

**The floor is above the target.** MLLP has one read and two writes for an order, on a connection that carries nothing else meanwhile. Those alone took 70 µs on loopback, before any wake-up or parsing.
Lone orders already share an entry's section: see [FHIR and single requests](http-doors.md).

| Not built | Why |
| --- | --- |
| One thread that polls all of a port's connections | It would save much of the scheduler's share, and keep the reader's code warm. It needs TLS with no blocking, and is the next step. |
| Room for 50,000 a second in original mode | There each order holds a connection for 330 ms, so that is 3,300 at each replica. A port has room for 1,500, which keeps a flood within a replica's memory. |
