# Leads about outside calls

## One instance away for two minutes

We played this twice on real processes, once with `settle` and once without, on a machine with a load of about 250. Eight hospitals were in trouble at once: for each of the four systems, one had an instance that was dead or hung,
and one a vendor that answered only 429. They sent 16 controlled orders a second. A shim was restarted cleanly every 10 s, each system's in turn.

None of a ninth hospital's 480 controlled orders failed or got 429. The median wait was 0.5 s, and the longest 4.4 s. 13 were answered 202 early, which fits bills that were deferred while billing's shim restarted. We did not follow those to their end.
That load is too light to fill a cell.

## Weighed again, and left open

| Bug | Why |
| --- | --- |
| [N99](bugs/N99-empty-bins-never-end-a-probation.md) | Its argument stands: every way to go faster releases doses that have no entry. Nothing new was built. |
| [C2](bugs/C2-one-drug-halts-the-cell.md) | Several probes at once would shorten the wait, but a billing that performs nothing must be probed seldom. The second queue was not built. |
| [N216](bugs/N216-cut-holds-calls-twice-as-long.md) | Only the system's own machine can send its reply again. Nothing new was built. |
| [N217](bugs/N217-doubts-settled-one-at-a-time.md) | A lost batch is now repeated. The bound on a register's lane under `lanes` was not built. |
| [N800](bugs/N800-lost-replies-cost-a-whole-call.md) | To judge the next connection after `timing.silence` too should give about 2.2 s, by reading, which still misses the target. It was not built. |

## Leads from the tests of connectors and vendors

Those that name no bug were followed only by reading the code.

| Lead | Result |
| --- | --- |
| A late reply to an old doubt moves the quiz back | Fixed: [N1347](bugs/N1347-old-doubt-moves-the-quiz-back.md). |
| A gateway's error with a `ref` becomes a quiz | Fixed: [N1348](bugs/N1348-error-with-a-ref-becomes-a-quiz.md). |
| A call with `ref = "{call}"` and a lookup with the vendor's id chart two doses | Fixed: [N1349](bugs/N1349-lookups-ref-charts-a-second-dose.md). |
| A bare 429 on the wrong socket | It has no fix: [N1103](bugs/N1103-response-crosses-to-another-socket.md). The questions for vendors now ask for the id in errors. |
| A follow-up's `Retry-After`, the `token_type`, and `client_id` in the wording | Gone: [N821](bugs/N821-small-faults-of-oauth-and-follow-ups.md). |
| A lookup that finds the task's other call, or is the call itself | Gone: [N954](bugs/N954-lookup-takes-one-call-for-another.md). |
| A certificate that is refused under TLS 1.3 | Gone: [N955](bugs/N955-refused-certificate-makes-doubts.md). |
| A standby with no token keeps the work | Gone. Its first call wears its connection, and its next dial fails. |
| A token with no `expires_in` is never renewed | Gone. It is renewed each minute. |
| `try` fails a lookup by the order's id | Gone. The call that was never sent has another id. |
| The shim sends no `Accept-Encoding` | Gone. It sends `identity`. |
| A garbled reply to an override names no call | Gone. Any id is read. |
| With a `timing.call` over 12 s, a cancellation behind a redelivery gets 503 at first | So it does. It is stored, and its resend is answered. |
| A swap behind a gateway that keeps a `lines` connection open | True, and now in the guarantees. To quiz on that socket too would catch it, but would leave to a person each lost call of a spare that has yet to answer. Not built. |
| Systems that serve one connection at a time, and denials over `mllp` | Not played. |
| Over `mllp`, a `remaining` of `1^200`, and an AA with an ERR of severity E | Not followed. |
