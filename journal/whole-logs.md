# How `unfence` knows that a log is whole

`unfence` takes a call's absence from the logs for proof that it was never made. Its signs of a broken log all came from the cell or from the logs themselves.
A cell that has forgotten the same calls as its logs agrees with them, so [an empty log](bugs/B16-empty-log-passes-unfence.md) and [old logs](bugs/B17-old-logs-pass-unfence.md) doubled every dose of the lost time.
An honest restore must still pass with no further flag, with or without `settle`, and with an idle instance.

| Option | Why, or why not |
| --- | --- |
| Hold the logs' highest position against the witnesses' | Rejected, failed and cancelled orders take positions and leave no line, so it refuses whole logs. It misses one old log among fresh ones. |
| Have the fenced cell settle a nonce, and demand its void in each log | It needs `settle`. It refuses whole logs that were copied before the cell started, or just before the shim redialled. It writes lines of no order in a vendor's log. It is the only one that needs no surviving shim. |
| Go by the files' dates | An idle system's own file is as old as a stale copy. |
| **Shims remember calls that they saw performed** | Chosen. A reply with a `ref` is logged before it leaves, so the sign is proof, and is never given for a whole log. |

A shim keeps the hash of each instance's last such call, and of one call of its system from each of 256 hours. They go in its memory file and its testimony, 27 bytes each.
The hourly ones show a rotated file that was left out, which a cell on blank disks could not.
An older replica keeps the new fields as bytes that it does not know, and the engine decides nothing by them, so they need no version.

Where no shim survived, one inference is left: an empty log is suspect if another log shows a forgotten order that may have called it. That can be false, so it is withheld whenever something knows better:
if every shim of the instance watched the whole lost time, or if the file is the one that the system has open.

**What is left.** With every shim's disk gone, logs that are not empty and were copied too early look whole. Without `settle` that can't be mended:
the backup and those logs are byte for byte what an idle lost time would have left.

## What an attempt to break it found

An independent model found three ways past the first form, each since closed.

- A copy that stalls at 0 bytes is held open, like the system's own file. An original must now also be older than the call that it lacks.
- A shim that began blank in one restore spoke for the lost time in the next. It now counts only from a cell that is neither fenced nor calling the roll.
- A shim that was down was not heard. `unfence` now waits for them all, since a standby can't speak for the first.

It also showed an honest refusal that stays: with no surviving shim, an idle cabinet whose hospital had an order rejected for its dose. No log has that order's quantity, so it looks just like a release whose line is lost.

It then found two more. A shim took an instance for idle whose first calls had had no reply, so it now notes that it has called one.
And the hourly calls missed a second instance's older file, so each instance's first call is kept too. Once that is past retention, only the hourly calls show a missing file.

## Asking the instance, and the file

The inference about empty logs refused honest restores, and [N883](bugs/N883-idle-cabinets-whole-log-is-refused.md) replaced it with a question to the instance. [N886](bugs/N886-stale-logs-pass-with-no-shim.md) found a sound way to go by the files' dates.

Both have since given way to [the horizon and the mark](horizon.md).
