# N2790. A cursor that lacks nothing gets 410 when its hospital comes home

**Showed.** Seed 3422283860181. A hospital moved from a to b, and its last event in a's log, in slot 94, expired. A reader began at b, and so took that log as had through 94.
The hospital moved back, a said that its log was gone through 98, and the reader got 410. It had missed nothing, and no event was ever skipped.

**Cause.** A cell counted other tenants' slots as gone for this one. A reader passes those only in that cell. Elsewhere it learns only the slots of its own events, and what pages say is gone. There were two ways:

- A tenant's first run ended at the log's last slot when its first move began. That is the seed's.
- Inside a run, what is gone ends at the last event of any tenant's that has expired. So a reader that had stopped between two copies was refused while the second was still kept. That was found by reading.

**Fix.** The first run ends at the tenant's last event, as every other run does, or with none kept at what is gone, which pages carry. It costs one lookup, once for each tenant.
And a reader that stops before an event has had that event's log up to the slot before it, in any cell.

**Not done.** To know each tenant's last expired event would be exact, but takes state for every tenant, or a read of all that expires.

**Test.** `TestACursorThatBeganElsewhereOutlivesANeighboursEventsAtHome` and `TestACursorBetweenTwoCopiesOutlivesANeighboursEventBetweenThem`.
