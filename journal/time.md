# The cell's time

What a dose counts from still holds. The model of time below has been [replaced](time-by-agreement.md).

## What a dose counts from

Doses used to count from `ordered_at`, which is the sender's word and may be a day old. They now count from `admitted_at`. An order
therefore looks back one window and not two, and the least retention fell from 48 h 5 min 30 s to 24 h 5 min 30 s.

That is sound only if a dose leaves soon after its admission, so a task that is past its deadline and can still fail now does so
before it runs. One check in `Task.resume` covers a void that comes a day late, the end of a halt, and a deadline that was shortened.

A dose that is in doubt for a day and then found performed still counts from its admission. Until then it holds up its patient's
related orders, so none passes without it. We considered counting it from the day it was found, but the drawer nearly always opened
when the call was made, and two records could then no longer be checked against each other.

The engine once gave an undated order the cell's time. Such an order is now refused, because [its resend never grew old](bugs/F1-undated-resend.md).

## Why the median of the clocks was not enough

Each tick used to carry the median of at least three wall clocks, and the cell's time was the highest tick so far. Two wrong clocks
are the median of three, and one such tick moved the time for good.

| Option | Why not |
| --- | --- |
| Demand three clocks that agree, at every tick. | Two wrong clocks and two replicas down would stop the cell, and one bad time server would still erase it. |
| Follow the median, but by at most so much a tick. | The cell could not tell an outage from a jump, and would take either both or neither. |
| Anchor each replica's monotonic clock on the last tick that it applied. | A restarted replica replays old ticks, and would believe that no time had passed. |
| **Hand a monotonic clock on through pulses, and let the engine judge the wall clocks.** | Chosen at first. It believed one machine, so each machine's own uptime has [replaced it](bugs/H1-one-wrong-clock.md). |

The leader only measures. A tick names the boot that each uptime was read from, so the engine sees for itself when two ticks can't
be compared, whoever leads. Everything that is decided is then in the log, and is tested without a network.

## The numbers

| Limit | Value | Why |
| --- | --- | --- |
| Slew | 1 ms in each second | Ten times the drift of a poor crystal. A slew toward clocks that lead by over 10 s is a correction, so it shortens no dose's day. |
| Clocks agree within | 10 s | A reading can be seconds late after a pause or a partition. |
| Step or offset without an operator | 1 hour | Longer than a reboot or a power cut, and shorter than most mistakes of time zone. |
| A destination may be ahead by | 10 s | As for two clocks. A page that takes longer to arrive is fetched again. |

A slew that small takes 35 days to make up 50 minutes. So the cell takes orders dated by the majority's time as well as its own, and an
operator can close the distance at once.

## A step must not age what was admitted before it

A cell that runs behind dates its doses too early. If it later stepped forward, they would stop counting early. So an outage is made up
for once, before anything is admitted, and only by what each clock gained during it. The third longest of their
answers is taken, which is never too long while at most two are wrong.

Two other steps can't be shown to be time that passed. One is an operator's, since the cell may have run for a year at the wrong time.
The other follows an outage after which too many clocks went backwards to leave three answers. The engine keeps such a step as a
*correction*, and leaves it out of the age of every dose and record. For a day, doses then count for longer than their `admitted_at` suggests.

## Why not every outage is a correction

`engine/gap.go` would be simpler if every outage were kept as a correction, since it would not matter how well it was measured.
That was tried, and took the file from 148 lines to 124. It was dropped:

- With five right clocks, a dose then counts for a day plus the outage. After 20 minutes off, an order was rejected for a dose that
  was admitted 24 hours and 10 minutes before it, which the rules say is not recent. No engine test noticed, so
  `AnOutageThatTheClocksBearOutCountsTowardADosesDay` was added.
- No hospital may leave a cell for a day after a correction of over 10 s. That would follow every power cut.
- The step still dates new orders, so each clock's lead must still be known. With the flags gone, one fast clock that was mended
  during the outage left the cell two minutes behind.

## After a freeze

Frozen machines wake with their monotonic clocks where they were, and then all five wall clocks step forward. After 15 minutes of that, an HL7 order
that was due by the clocks and not by the cell's time got "try again" until an operator came. The cell sees exactly the same when its time server is wrong.

| Option | Verdict |
| --- | --- |
| Step forward as a correction, when all the clocks agree. | One bad time server could then release a dose an hour early, fail every order in flight, and leave the cell ahead. |
| Judge what is due by the clocks alone. | It could still release a dose an hour early. |
| **Let the sender's clock choose between the two times.** | Chosen. It is MSH-7, or else the order's date, and never counts for more than the later of the two. |

A FHIR order has no time of sending. One that was written well before its start therefore still gets 503 until it is due by both times.

The cell then slews for ten days, which used to take 86 s off each dose's day. That span is now kept as one correction, a thousandth of which is left out of every age.

## Wrong guesses

- We first meant to step forward after a suspension, as after a restart. But to Go's monotonic clock a suspension looks exactly like a
  jump of the wall clock. The shell now adds the time suspended, which Linux keeps, and asks for it only when the wall clock has jumped.
- The bound that refuses a forgotten order was the time at which its record ended. In a cell that is ahead, that refuses good orders.
  It is now the latest date among the forgotten orders.
- With two of three clocks behind the cell, we first believed the third outright, since at most two were meant to be wrong. The
  simulator then drew three wrong ones, and doses aged by 37 minutes on one clock's word. Such a step is now a correction.
- Two planted bugs survived 4,600 seeds, because clocks seldom jumped just while there was no leader. That is now an ambush of its own.
