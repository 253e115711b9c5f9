# N69. The checker's HL7 resend had another date than its order

**Showed.** `plain-unbilled` and `plain-aged` broke `refusals` at 89678f9, with the seed 140225: 712 and 1,562 HL7 resends were "called taken, by no other order".

**Cause.** The checker's own error. The load dates its orders to the millisecond, and the checker wrote ORC-9 to the second. So it sent a different order under the id,
and noted the one that it had meant to send. The door was right to refuse it.

**Fix.** ORC-9 has the fraction (`hl7_message` in outsider/driver/doors.py). No rule has changed, and such a resend must now get its order's outcome.

**Test.** Those two scenarios, and `plain-snapshots` and `plain-flood`, which resend in the same way. All four hold with that seed.

**Cost.** None.

**Reviewed.** A second model read every change to outsider/ since 89678f9. ORC-9 now has the date that the record notes, and the rule `refusals` is as it was. No promise, limit or older scenario is weaker:
`abilities` now goes by each system's own claim, and the faults that gained arguments keep their old values as defaults. The scenarios were not played again.

A third did so again for `doors.py`, `slowness.py` and `play.py`. The stock is still 60, a crawl still holds five replicas for 35 s, and only new scenarios play a part of their faults.
