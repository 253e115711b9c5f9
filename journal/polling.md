# One thread polls, and nobody spins

**Problem.** At the peak the leader switched threads 38,000 times a second, and a third of its CPU went on waking and
being woken. Each connection had a goroutine, so each message woke Go's poller, which woke a thread to look for more
work. These are virtual machines, where a wake-up costs 50 to 200 µs.

Added p50 / p99 in ms at 3,000 orders/s, with CPU-s per 1,000. They are three rounds of 5 s on an idle AMD host, of one
throwaway build with a switch for each option. Each row after the third is the third with one change.

| | round 1 | 2 | 3 | CPU | |
| --- | --- | --- | --- | --- | --- |
| A goroutine for each connection (3e9fd50) | 15.1 / 22.1 | 14.7 / 21.4 | 16.7 / 26.2 | 2.8 | |
| The loop polls its own sockets | 12.2 / 18.6 | no figures | 14.3 / 22.2 | 2.3 | kept |
| And the [log in plain files](storage.md) | 10.7 / 16.9 | 10.7 / 16.4 | 11.2 / 17.6 | 2.2 | kept |
| The log's thread woken by the kernel, not by a channel | 10.1 / 15.7 | 10.4 / 17.3 | 10.3 / 17.7 | 2.3 | dropped |
| The loop spins for 300 µs before it sleeps | 10.7 / 18.5 | 10.1 / 18.8 | 10.9 / 19.6 | 3.2 | dropped |
| The log's thread spins too | 9.0 / 18.4 | 9.3 / 18.5 | 10.0 / 19.1 | 3.5 | dropped |
| The loop syncs the log itself | 15.6 / 22.6 | 17.2 / 24.6 | 17.7 / 25.6 | 1.6 | dropped |
| A request's goroutine takes the loop's turn | 10.5 / 16.6 | 11.7 / 18.1 | 11.7 / 18.2 | 2.2 | dropped |
| Two followers sync only every 5 ms | 11.7 / 19.0 | 11.9 / 18.1 | 11.6 / 17.8 | 2.1 | dropped |
| Messages are spaced even when commits are quick | 11.6 / 16.8 | 12.5 / 18.2 | 11.8 / 17.6 | 2.1 | dropped |

The run with no figures failed at its end, and its message was lost. Run again, that throwaway build failed 3 times in 20
by closing Pebble under its own last write, which the product never did.

**Chosen.** The loop takes each connection over from Go's poller after its handshake, and calls `poll` itself. TLS is still
the library's: it keeps half a record when a read says "try again". Decrypting and decoding now happen on the one thread
that limits capacity, so we checked there too: at 18,000 orders/s, p99 fell from 3,868, 90 and 93 ms to 82, 77 and 62, together
with the new log and checkpoints in turn.

**The price** is that the loop and the log each hold one of Go's threads while they wait in the kernel. On two cores that
left none for requests, so a node now runs at least four. Across zones p99 was 89 and 99 ms with two, and 79 and 86 with four,
though other machines led in those runs.

**Wrong guess.** That spinning would be the large gain. It helps the median and harms the tail, for half as much CPU again.

## Why there are two writers that never wait

`loop.Socket` and `spool.Spool` look alike, and we considered dropping the second. But a `Socket` belongs to a loop and may be used only
in its turns, while a connector writes a `net.Conn`, perhaps through TLS, and reads it with blocking parsers on a goroutine of its own. To
share one writer, every connector's parser would have to be rewritten to stop and resume. That is more code than the 100 lines of `spool`.
