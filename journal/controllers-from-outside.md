# Controllers, tried from outside

**Problem.** Instances, REST abilities, overrides and cancellations had been checked only by the models that wrote them. A model that wrote none of the product tried them on real processes, against a vendor's server of its own.
It had read the engine's and the connector's code first, so the check is not blind.

**Choice.** `outsider/controllers` stands beside `outsider/run`. The storm judges action logs, which have only what was performed. The abilities are about what was *sent*: a replay after a cancellation that meets a 503 is in no log.
So this vendor notes every request, and the rules are about those. To teach the storm's rules of fair failure about instances would be the fuller check, and is not done.

## What held

Each scenario has about 260 orders. Here the first two had seed 1, and the others seed 2. All four held again with seed 7, after the fixes.
We then saw a run whose two reassignments were both declined, so those runs may have had none. The first must now succeed, and with that all four held with seed 8.

| Scenario | Requests at a cabinet | Redeliveries | Failed, and not cancelled |
| --- | --- | --- | --- |
| `all` | 232 | 11 | 1 |
| `lookup` | 263 | 0 | 16 |
| `idempotency` | 267 | 48 | 1 |
| `bare` | 188 | 0 | 49 |

To see the rules fail on real processes, we listed 404 as `not_performed` for a vendor that gave it after performing, and swapped the two addresses. That broke `no-guess` 15 times, `at-most-once` 10 times and `right-instance` 70 times.

These were tried once each, by scripts that were not kept:

- No redelivery followed a cancellation or a deadline, with the shim paused, the shim and the cell paused, or the cell killed. None went to a new address, or under a changed header.
- Thirteen seconds of 503, of 429 or of closed sockets failed none of 138 orders each, and left no doubt.
- A 200 or 201 with a missing, quoted or fractional count left its call in doubt.
- A restore from before a reassignment, a redelivery and two overrides released nothing again. A missing log and swapped logs were refused.
  So were logs without the patient, of which the mapping's warning had told.
- Cancellations through HL7 and FHIR before the order, during a backoff, after the release and after an override each got a true answer.

## What did not

- [N570](bugs/N570-one-log-for-two-instances.md). Our first try at it was refused, and we nearly took that for a check of the logs. It was only the bills that gave it away.
- [N571](bugs/N571-rejection-denies-its-overrides-dose.md).
- [N572](bugs/N572-successor-voids-an-old-doubt.md), which has since been fixed.
