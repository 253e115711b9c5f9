# The clients and connectors of 3db4aa1d, tried from outside

This is an independent model's report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

Each find was shown at least twice on real processes, with the product's code unchanged, and its control passed. N942, N951, N952 and N954 use small applications on the library.
Causes come from reading the code, and no fix was tried. No trial made the product send a call twice by itself.

## Finds, worst first

| | Takes | What happens |
| --- | --- | --- |
| [N943](bugs/N943-empty-ref-passes-for-an-entry.md) | fault | An error with an empty `ref` passes for a register entry and a bill, over `lines`, `http` and MLLP. |
| [N955](bugs/N955-refused-certificate-makes-doubts.md) | fault | Under TLS 1.3, 8 s with an expired client certificate put 40 of 40 orders in doubt, though the cabinet read no call. |
| [N942](bugs/N942-committed-rejection-is-done-twice.md) | plain | In the library, a task that committed and then rejected can be overridden, and its change is made twice. Its cancellation gets 200. |
| [N948](bugs/N948-latin-1-resend-is-taken.md) | plain | After a conversion from format 7, an unchanged HL7 resend in Latin-1 gets a final `taken`, though its dose left. |
| [N931](bugs/N931-redelivery-after-a-cancellation.md) | several | A shim that is paused for under a second sends a redelivery after the cancellation's 202, and the dose leaves. |
| [N944](bugs/N944-http-drops-a-late-second-release.md) | several | Over `http`, a second release that is reported two calls late is dropped. The patient got 12 units against a limit of 8. |
| [N945](bugs/N945-continued-ack-hides-an-interaction.md) | plain | An ADD segment or an alternate code in an MLLP formulary's reply hides an interaction. |
| [N949](bugs/N949-refusal-reported-and-dose-leaves.md) | several | `Place` returns a 422, or `Override` a 409, while an earlier attempt is on its way. The dose then leaves. |
| [N947](bugs/N947-long-day-is-taken-for-a-course.md) | plain | On the day that the clocks go back, both doors refuse a dose that starts and ends on that date, unless it says "once". |
| [N946](bugs/N946-day-with-no-midnight.md) | plain | Where summer time begins at midnight, west of Greenwich, FHIR releases the next day's dose up to an hour early. |
| [N954](bugs/N954-lookup-takes-one-call-for-another.md) | mistake | A lookup by tenant and task takes a debit for its credit. The fix that is proposed for B19 would not stop it. |
| [N952](bugs/N952-kit-overlooks-a-replys-check.md) | mistake | `oncetest` does not read a reply's `Check`. With a clock there, a `done` task was `in_doubt` after a restart. |
| [N956](bugs/N956-padded-ack-miscounts-a-release.md) | several | A padded `ref` over MLLP counts one release twice, and a padded PERFORMED hides a second release. |
| [N950](bugs/N950-token-with-a-newline.md) | mistake | With a token that ends in a newline, the Go client tries until its context ends. |
| [N951](bugs/N951-field-named-override.md) | plain | A request's field named `override` makes its record unreadable to the Go client. |
| [N953](bugs/N953-remapped-ward-is-taken-after-a-restore.md) | several | After a restore, an unchanged resend gets `taken` if its ward now has another cabinet. This is arguable, since orders.md warns against the edit. |

## What was covered, and what held

- **Replies.** Twenty kinds of doubled, late, padded or meaningless response went over `lines`, 25 over `http` and 27 over MLLP, from each of the four systems, with and without `settle`.
  That made 576 spoiled orders among 1,728 sound ones. Apart from N943, N944 and N956, no record had another call's reply, and no second release went unseen.
  All sound orders were dispensed but 8, whose replies ran into a cut line or stray bytes with no `settle`.
  A false void was refused in all 7 cases in which a readable reply under the call's own id said released.
- **Conversions and a restore.** In each of three trials, 3,300 varied HL7 and FHIR messages were sent, and those that dispensed were sent again. No dose left twice.
  From 15bb5326, all 2,464 got their records. So did all 2,168 that a restore had rebuilt. From 4d6f7d2, 2,339 of 2,438 did, and 34 got `cannot_tell`.
  The other 65 got a final AE: one for its character set, which led to N948, and 64 from a zone like Berlin's in its repeated hour.
- **Changes of the clocks.** 2,400 HL7 messages went to seven hospitals, five of them within 20 minutes of a change. Those zones were files given through ZONEINFO.
  Of the messages with a clear meaning, those with offsets were all judged rightly, and so were those around a skipped hour.
  With no offset in a repeated hour, 26 doses left early and 37 due ones were refused, as hl7.md says they will be.
- **Senders' certificates.** They worked at all five replicas, under TLS 1.2 and 1.3, in a resumed session, with a chain, with four other kinds of key or signature, and after a restart.
  A revoked or expired one placed nothing, on an open connection or a new one. Nor did a sibling from the same authority, or one of another hospital.
- **The Go client.** All 31 calls with an empty, dotted or slashed name got a 400 at once.
- **The library.** 345 tasks used 23 odd keys and 5 odd tags, through a move and a crash of every replica. Each saw the right state and history.
  An application whose requests are random programs of reads, writes, calls, commits and rejections passed 300 seeds of `oncetest`, with 13,754 tasks held against the serial run.
  It passed only after one shape of program was left out, which is the first lead below.

No long load with killed and cut-off nodes was run in this part.

## Earlier leads

| Lead | Result |
| --- | --- |
| A redelivery after a cancellation's 202 | N931. Pauses of 1.2 and 6 s were safe. |
| `Place` and the 422 for no instance | N949. |
| A token with a newline | N950. |
| A lookup by the task's id, with two calls to one system | N954. |
| A client certificate that is refused under TLS 1.3 | N955. |
| Resends after a restore or from format 7 | N948 and N953. |
| Changes of the clocks | N946 and N947. |

## Small things

- A billing or register error that follows a good reply, and has a `ref` of its own, raises a false `performed_twice`.
- A sender's certificate can be issued only once. After its token has expired or been revoked, or to add a hospital, the sender needs a new certificate.
- `--certificate-file` takes a chain with the authority first, and says nothing. The sender is then refused.
- A certificate with a negative serial number gets "there is no PEM certificate in it". A sender that shows one gets no answer, even with a good token.
- A list by a subject such as `a/b` or `é` gets 400, though `Plan.About` takes it. The keys "" and "/" can't be read through the route for state.

## Leads, unproven

- In the simulator, sound rules met the fault "made the call x.two before x.one, which is listed first", and the task stayed `pending`. They make the first call only for some stored values.
  The cell had forgotten the task, so the likely cause is a replay that took the other branch (`mayMake` in the engine). library.md says that such a task ends as `unexplained`.
- By the code, `forgetReads` after a voided attempt can lead to the same fault with no restore.
- A proxy that accepts for a dead cabinet, and closes a moment later, should act as in N955. That find was not tried over `http`, `rest` or MLLP.
- A redelivery that waits for a free socket may pass a cancellation with no pause at all.
- Read but not run: a garbled reply to an override that names no call, a GET lookup that is the call itself, and an MSH-7 of `-0000`.
- Not reached: `oncetest.Pin` and `Chaos`, a DC with a future ORC-15, enhanced-mode cancellations on slow disks, and the leads about OAuth and standbys.
