# Clients and connectors at 0506c236

Everything ran as separate processes on loopback: the released programs, and one small application built on the unchanged library. The machine was heavily loaded, so nothing here speaks of speed.

## Finds

Each showed in two runs of two, and its control passed in one.

| | Takes | What happens |
| --- | --- | --- |
| 4 | plain use | **Two doses.** A resend gains its placer's number, and spells the old number's namespace otherwise, as `RX^1.2.3^ISO` for `RX`. HL7 and FHIR. |
| 5 | plain use | **A cancellation gets AA or 200, and the dose leaves.** It names the order by its other number: in a FHIR URL, from the filler's application, or with another patient. |
| 8 | an edited table | **Two doses.** A ward is given another cabinet, and a resend has gained a number. |
| 1 | one fault | **Two doses, no incident.** A copied 429 that also names the busy call voids that call, though every response repeats `{call}`. |
| 2 | one fault | **A limit is passed.** A formulary's response, copied 600 reads later, answers for another drug, though it repeats `{call}`. |
| 3 | a vendor's error | **`dispensed` with no dose.** A 200 reports a jam and has zeroed fields. rest.md states the rule, and the example mapping falls into it. |
| 6 | plain use | A cancellation by ORC-3 stops the patient's other order, whose ORC-2 is that number. Its own dose leaves. Arguable. |
| 7 | plain use | FHIR refuses a cancellation that has only the FILL identifier, and the dose leaves. |
| 9 | a vendor's error | Seven usual spellings of an error pass for a bill. Arguable. |
| 10 | one outage | N968 also shows after a failure, with no hold. |

Finds 1 and 2 defeat one of the two remedies that the known issues give for N1103. Finds 4 and 8 share a cause: under another id, any difference is taken for a new order.

## What held

- **Upgrades from 3db4aa1d and 6b4191c7.** 47 shapes of HL7 and FHIR message went through a mixed cell, the new build, a rollback and the raise. 425 dispensed orders got 4,677 resends and cancellations. No dose was doubled, none left after an early cancellation, and no replica ended. Six requests got a passing AR or 503 just after restarts. The other refusals were find 7, or the oldest build's own after the rollback. An edit of one replica's site doubled nothing afterwards.
- **A REST vendor with honest idempotency keys,** and random delays, 429s, 502s, 504s and dropped connections. Three runs sent 1,209 orders, about 30% of them cancelled. One run killed leaders and the cabinet's shim. Nothing was performed twice, and no `ref` was wrong. Deliveries seemed to follow cancellations in two runs. A third, without kills, used the kernel's arrival times and showed none, which points to the mock's own backlog.
- **A vendor that closes each connection:** 786 orders, with no failure or doubt.
- **Spoiled cabinet replies,** 14 each over `lines`, `http` and `mllp`. Forty left their call in doubt, and none was resent. The other two are below.
- **The JSON door:** 41 checks of limits, queries, overrides and cancellations. Forty were as expected.
- **The Go client:** 30 calls with odd names ended promptly and rightly. Its two good orders outlasted the test's 2 s limit, so its ordinary path has little direct evidence here.
- **The library:** 312 tasks with empty, binary and 20,000-byte keys, and odd tags, matched a model across a kill of all replicas.
- **HL7 client certificates:** RSA, Ed25519, expiry, revocation and another hospital were all answered rightly.
- **Daylight saving:** 144 HL7 orders in eight made-up zones whose clocks changed within 20 minutes. All followed the documented rules.

## Not checked

- The console, JWTs and `oncetest` were only read in part, and not run.
- Not run: the Go client's feed under faults, OAuth, the shims' own client certificates, and FHIR dates across a change of the clocks.
- The contract's redirects, instances, retention and commands were not played.

## Leads

Each was seen in one run, with no control.

- After `|F` is dispensed and `A|F` is refused as taken, `A|` is dispensed again. A cancellation of `A|` gets AA and misses F. The cell forgets the link that it saw.
- An early cancellation of `|F` with a wrong patient gets the corrected one refused. The dose of `A|F` then leaves.
- With `order_id` in two segments, such as ORC-2 and RXE-15, the second is not tried if the first segment is there with an empty field. hl7.md says that the first filled one is the id. An order and a cancellation were refused so.
- A FHIR cancellation is refused if it has only the `subject.reference` of an order that had a reference and an identifier.
- A FHIR search by a dispensed order's other identifier finds nothing.
- Before the clocks go back, a start with no offset that meant the second showing was released 30 minutes early. After it, good orders were refused for good. Both follow the documented rule.
- An `up_to` of -1 is taken, and uses up the order's one override.
- Over `mllp`, a `remaining` of `1^200` is accepted. So is an AA that says PERFORMED beside an ERR of severity E.
- `token issue` takes an RSA-PSS certificate, whose sender then gets `unauthorized`. If a file's first certificate can't be parsed, as with a negative serial number, it silently binds the next one.
