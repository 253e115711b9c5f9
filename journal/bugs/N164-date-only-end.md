# N164. A FHIR end with only a date can outlast the hospital's day

**Showed.** In the mirror of [N10](N10-date-only-start.md), in a test of the door. With `authoredOn` in UTC, an end of `2027-01-05` lasts until midnight in UTC, which is 11:00 on the next day in Sydney.
West of Greenwich the order is refused as expired before its day is over.

**Cause.** A date alone is read in `authoredOn`'s zone, and many senders write UTC wherever they are. Nothing tells the FHIR door a hospital's zone.

**Fix.** None. We tried ending such a day when it first ends anywhere, at 10:00 in UTC. The test then passed. But an order that starts and ends on one date was refused at all 24 hours of that day, where it is now taken for 12,
and any order that ends today was refused for the whole working day of the Americas. That is worse than the bug, which takes an order that is held up past its last midnight, or is written after it.
A bound that counts from `authoredOn` would be a guess, since an order may wait hours for a pharmacist. The same message at the same moment is valid in one zone and over in another, so no rule without the zone is right for both.

**No bug.** The list of bugs at 4d6f7d2 had already ruled on it: an order with no time zone may end late, since its end is judged by the only zone that the door was given.
Such a message does state a zone, and docs/integration.md says that it is believed. The dose that leaves is the one that was ordered, once. N10 is another matter, since it released tomorrow's dose.
A setting that gives each hospital's zone to the FHIR door was written, and worked. It was left out as a new feature, which changes nothing where it is not set.

**Test.** None.

**Cost.** None.

**Fixed after all,** with [N271](N271-end-in-an-unknown-zone.md). The setting is in, and without it such an order is refused and told of the setting.
