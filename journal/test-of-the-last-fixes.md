# A test of the last fixes

An independent model tried them for a quarter of an hour on real processes, at 8ee7f184 and e6296ee2.

## Finds

Each repeated, and passed with its trigger left out.

1. A cancellation still gets AA while its dose leaves, if it lacks the placer's number that its order has, or has gained one and overtakes its order. 3db4aa1d does the same.
2. After a change of naming, the cancellation of an order that was refused as taken stops the same patient's older order of that name.
3. Two FHIR senders that are each `Organization/1` cancel each other's orders, though their identifiers differ. A sender's own cancellation gets 422 if its reference has gained a version, which 3db4aa1d took.

## What held

- N866: a cancellation that had gained a number got `other_order` 3 times of 3, also when sent again.
- N870: a reworded display, the identifier with another display, and the display alone each cancelled.
- N871: 6 messages with an order and its hold, in both sequences and three modes, released nothing.
- N823: with a standby and tokens of 8 s, 120 of 120 orders were dispensed, with no 401.
- N824: with tokens of 7 s and no grace, 200 of 200 were dispensed, and no expired token was sent.
- `unfence` refused while a shim was down and its standby ran. It does not name that shim. By the code, `--despite` for a lost standby also ends the wait for the first shim.
- B12: control characters, a bad TQ1 and a note of 200 kB defeated no cancellation.
- B51 held for 5 control ids, B52 for 3 mixed messages, and B53 for an unknown token in both modes.

## Changed checks, by reading

- 448f8b9a is sound. It does not ask for the advice from a replica that has stopped and still answers 503.
- 92431b8e is justified, but its early demand is weaker. It trusts the engine's own mark of an unproven void, and would miss a shim that drops a late void. The demands once the log is shown are unchanged.
- 1d062ff8 and 8badb7f6 (B1) are stricter.
- 4c978cc6 (B2) is sound. Every task's request still counts.

## Not tried

N826, N841, N842, N867, N872, N937 and N938 were only read, and no fault was seen. N825 is still open. B45 and B46 were not played.
One lead: a provider that says `"expires_in": 0` for several seconds has its token taken for endless, so it may be sent after its end.
