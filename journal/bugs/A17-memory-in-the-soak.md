# A17. A replica's memory grew all through the soak

**Showed.** One replica grew by 0.4 MiB a minute in a run of 90 minutes at the peak, on an overloaded machine.

**Cause.** No leak was found. We ran 800 orders a second for 50 minutes, with a minute's retention and one replica down, on a machine that was again overloaded.
Each replica wrote a heap profile every five minutes, and all four led at times.

| Mean MiB over each 10 minutes | 1 | 2 | 3 | 4 | 5 |
| --- | --: | --: | --: | --: | --: |
| resident, the largest replica | 183 | 223 | 227 | 233 | 229 |
| its live Go heap | 37.5 | 42.2 | 42.5 | 44.3 | 42.8 |
| its memory outside Go, which is Pebble's | 80 | 106 | 105 | 106 | 104 |

Between minutes 15 and 45 the log's entries changed their mix, within `keep_log_bytes`. Beyond that only two things grew on all four, by under 2 MiB each, and
in steps: the commands that an `EntryDecoder` keeps, and the buffers for messages. Both follow the largest burst so far, as do the engine's spare tasks. They
are bounded by `maxKeptCommands`, `maxKeptBytes` and `maxSpares`. Go leaves room for garbage of one to four times the live heap, so each such step shows up to
fivefold in resident memory. That fits a slow rise on a busy machine, but does not prove that the soak's was this.

**Fix.** None, since all that grew has a bound.

**Test.** None.

**Cost.** None.

**Still open:** the profiles have not been taken at the peak, nor with a call in doubt, as in the soak.
