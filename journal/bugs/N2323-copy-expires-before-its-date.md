# N2323. A moved event expired before its own date's retention

**Found** by the simulator's followers, at seed 130763398703048, before events were released.

**Showed.** Three clocks ran 80 s ahead, some events took that time, and it was set back. Their hospital then moved. A reader who was far behind lost an event with no 410, though its record was still there.

**Cause.** A cursor is past the retention once its last event's date is. But the new cell kept its copies for a retention from their arrival, which was earlier.

**Fix.** An event is kept from the later of the two.

**What is left.** After the time was set back, a cursor from before that gets its 410 late by the step. So a reader who stays away for a whole retention can miss that much unwarned. That is [N2325](N2325-cursor-dated-by-faster-clocks.md).

**Test.** The seed is kept. Since N2325 was fixed, no cursor goes by a date.
