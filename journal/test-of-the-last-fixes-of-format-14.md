# A test of the last fixes

Real processes only, on the build that followed 4ac9b366. The finds are N3260 to N3262. Each showed in two runs, and each control passes.

## What held

- **N3162.** Two hospitals got the same drawn removals, returns, orders, overrides, cancellations, links and one-dose prescriptions, for three patients under each id. One moved between the rounds, and the other stayed.
  In three runs of 70 ids and 19 moves in all, every answer was the same, and nothing was released or billed twice. Two runs had an outage of billing, and two a crash of a whole cell.
  Orders that had passed a bar also outlived a restore of either cell or both, and their bar's expiry. No build from before the fix was at hand, so these scripts were never seen to fail.
- **N3064.** Its script passed all forty rounds, and so did `--all`. A first try of each was cut off by the tester's own limit of 120 s, and gave no verdict.
  Another run had 715 orders and 678 movements, failing systems, 78 crashes and 7 moves. Every replica came back, and no call was repeated.
- **N3070 and N3071.** Their scripts pass. Two handovers under a0470668 outlived the upgrade, the loss of both spares' `holders`, and a third handover.
- **N3023.** Its script passes. In 20 messages of two orders, under four modes of ACK, none that was partly stored got CA or CE. With billing away the AR comes at once.
- **N3080 to N3097.** Their scripts pass, but for N3085 and N3094, which are known. Six sets of an NW with resumptions and changes gave the same terms in every order.

Not covered: partitions, pauses, a shim's crash, and new ways to a stale cell of replaced machines.

## Leads

Seen once, and not reported:

- A filler in PID-29, such as 99991231, is no death in an ADT, but still has an NW refused as for a dead patient.
- A FHIR `deceasedDateTime` 400 days ahead is a death now. One that is a number, or has only a `data-absent-reason`, gets 200 and stops nothing. A filler beside `deceasedBoolean` false gets 422.
- If another namespace's XO overtakes an NW, the prescriber's NW and DC are both refused, and the XO's terms stay active.

From the code alone:

- In a move, 16 bars count as later than the one bar for every request that replaces them.
- A stale bar is filed over a task that was left behind, since that has no end. That may matter if the next cell then loses the task.
