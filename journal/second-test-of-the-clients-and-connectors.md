# The clients and connectors of f80b17f8, tried from outside

This is an independent model's report, as it stood when the test ended. Each find was shown at least twice with the product's code unchanged, and its control passed.
All but the test kit's were shown on real processes. Causes come from reading the code, and no fix was tried. The machine was very busy, so no time here is a measurement of speed.

## Finds, worst first

| | Takes | What happens |
| --- | --- | --- |
| 2 | fault | B3 returns behind a stock nginx that keeps its upstream connections. A doubled response comes on another of the shim's sockets, and is taken though its body names another call. One order was `dispensed` with no dose, one was `out_of_stock` with a dose, and a doubled 429 released a dose twice. There was no incident. |
| 13 | fault | A shared cabinet answers 403 for one busy facility. All of another hospital's orders fail, and the cabinet is never asked about them. An AR over MLLP did the same once, even with `settle`. B60 was mended only for `not_performed`. |
| 7 | fault | A shared register answers 403 for ten orders of one facility. The probe stays in doubt, and every hospital's controlled orders fail from then on. |
| 4 | plain | A pharmacist's token expires or is revoked while her override waits. That request gets 401, and its dose leaves. |
| 1 | plain | The GET of an override omits an interaction whose code the formulary pads. It says that nothing interacts, and an override up to that is rejected for good. |
| 3 | fault | With syncs of 2.2 s, an enhanced-mode cancellation of a rejected order gets CR each time and is never stored, so an override still dispenses. In one run the console could store no override either. |
| 8 | plain | In the library, a task whose first call was declined makes a second charge after its cancellation got 202. |
| 11 | mistake | Two systems in one mapping may have the very same lookup. The register's then takes the cabinet's release for its entry. |
| 5 | plain | A message with 300 cancellations and a PID-3 of 200 bytes makes none of them, though the manual promises 512. |
| 9 | plain | A discontinued order leaves if its resend has gained a placer's number. This is arguable: N864 states that cost, but hl7.md denies it and the known issues lack it. An order whose resend loses its placer's number leaves twice. |
| 14 | several | A redelivery that waits in the connector for an OAuth token is written after the cancellation's 202, and its dose leaves. |
| 6 | fault | One cabinet call in doubt makes FHIR's search of that patient's dispenses wait 10 s and answer 503. |
| 10 | plain | Each ACK that an HL7 sender returns is counted, and put in the trail, as an order refused with 401. |
| 12 | mistake | `oncetest` passes rules that use what `init` read from the environment, a flag or the clock. |

## What was covered, and what held

- **A REST vendor with `idempotency`, for all four systems.** It gave quick and late 429s, dropped requests and replies, performed calls up to 9 s after a 504, and doubled or cut its responses.
  Four runs had 6,223 orders and overrides, 1,674 cancellations, and 72 kills, stops and pauses. Two had lookups, and three had standby shims.
  No call was performed twice, no reply was another's, no limit was passed, every bin was in order, and each cancellation's answer was true.
  Seven cabinet calls stayed in doubt, and 22 orders failed as `blocked`. The manual allows both once a lost request is past its deadline or cancelled.
- **A serial model of the JSON and FHIR doors.** Four runs had 732 orders, with resends, early and late cancellations and chains of overrides, through 80 moves, 40 crashes of a whole cell and outages of billing.
  All 2,551 comparisons agreed. They covered answers, paged lists, sorted searches, doses, the two cells' exports, and the logs of the cabinet and billing.
- **HL7 and FHIR on two cells under faults,** with an earlier test's load and checker: 6,143 orders, 23,218 answers and 36 faults, with none wrong. An earlier mixed load of the JSON door reported nothing in two runs, one under `total`.
- **The library.** An application whose requests are random programs used eight calls, three of them deferrable, with state, histories, commits and rejections.
  It passed 800 seeds of `oncetest.Run`, and two runs of `oncetest.Chaos` with 110 faults and 2,675 tasks.
- **Errors for some orders only.** Five kinds of error came from each of the four systems over `rest`, for a third of one hospital's orders. No call was performed twice.
  Sound orders failed only at the register, which led to finds 7 and 13. Five errors in a row at the register did no harm, and nine 400s did.
- **JWTs.** Seventeen shapes of claims got no more than they should. Keys were kept through a 503, a web page, an error and a cut list from the issuer. An empty list ends them all.
- **Earlier bugs.** The reproductions of B66, B76 and B78 passed, once each.
- **Small trials.** A reply with CRLF split no line of a stream or an export. A pharmacist's hold worked at both doors. A refused order after an early cancellation left no record.
  The console overrode and cancelled under a JWT with only the role `pharmacist`.

## Small things

- With `timing.call` at 15 s, a call that waited for an OAuth token left 3.8 s after its order's end. guarantees.md admits such a wait, but only for a socket.
- A cancellation whose ORC-2 is its last field is refused as broken off if a NUL or a Ctrl-Z follows the segment.
- In a message with a second PID, a cancellation after it is held against the first patient, and gets `other_order`.
- A JWT whose `jti` is a number gets 401.

## Leads, unproven

- A bare 429 that a pooling gateway hands to the wrong socket can never be told apart. The questions for vendors don't ask about that.
- A stored cancellation may get 401 as the override does, if its token ends while it waits for a redelivery or checks its aliases.
- `RecentLike` does not show a task its own new entry under an alias, and reads nothing if only aliases are given.
- A mapping whose call has `ref = "{call}"`, and whose lookup has the vendor's id, should chart a false second dose after a slow reply.
- If the console can't read the doses, it bounds an override of an override by the order's own quantity, which is then likely to be rejected for good.
- Nothing seems to refuse `Words` that collide, such as a `Resolver` of `admin`.
- A booking in the example has no date, so a resend after the retention takes a second seat.
- The Go client's redirects, senders' certificates, `oncetest.Pin` and the payments example were read, but not run. No fault was seen in them.
