# Saying what is now known, and counting failures where they happen

The console said four false things, each reproduced on a real cell: [N280](bugs/N280-page-ignores-its-incidents.md), [N281](bugs/N281-send-again-sends-nothing.md),
[N282](bugs/N282-failing-cell-looks-well.md) and [N283](bugs/N283-second-closing-drops-its-note.md). In each, the front guessed at something that the engine knew. The options below were weighed by reasoning, and only the chosen ones were built.

## Incidents beside a record that never changes

| Option | Verdict |
| --- | --- |
| A field in the record | No. A final record must stay the same to the byte, and checkers compare them. |
| A filter on `/v1/incidents` | No. That route needs the role `pharmacist`, and does not follow a hospital to its cell. Whoever may read a record must be able to learn that it is wrong. |
| A route under the order, and a count beside each read or resend | Chosen. |

The count costs a resend or a read one substring search for each incident that the cell keeps, and nothing if there is none. It was not timed. A new order pays nothing.
An open incident outlasts its record, so one that is a retention older than the order which now has the id is left out.

The doors say only that a dose *may* have left. The page works out how many did, from the pharmacy's own `parts.js`.
FHIR's resources still show the recorded state, and list an extra dose as a dispense of its own.

## Counting ends

| Option | Verdict |
| --- | --- |
| At the door | What we had. It misses an order that fails after its 202, and counts a resend again. |
| In each process, as it applies the log | A restart counts its log again, and a snapshot skips some. |
| Only at the leader | Loses those that end around an election, which is when they fail. |
| From the last 200 records | That is 70 ms at the peak. |
| In the saved state | Chosen. Every replica has the same totals by construction. It costs one increment an order. An upgraded cell starts from zero. |

A replica that is catching up has older totals, which Prometheus would take for a reset and then a burst. So only a serving replica shows them.
A cell that is restored from old disks does go back, and its dashboard shows one false burst. For that reason the alert does not use the counter. It uses the time of the last failure, which no restart or replay can move forward.

An order that waits for billing is not yet served, so that rate dips while billing is away. The banner names billing, and the deferred orders are shown beside it.

## The forecast of a void

`resolve` could have refused a void that will fail its order, until given a flag. But the void is true either way, it unblocks the bin, and scripts that work today would break. So it says what follows, and has `--dry-run`.
It asks a route under the order, because the list of all doubts waits for every cell, and one cell that is down must not hold up another's resolution.
