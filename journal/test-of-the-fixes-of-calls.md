# A test of the fixes to replies, connections, controllers and probation

This is an independent model's report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

Everything ran on real processes, on a machine with a load of 60 to 270, so the times are rough. The builds were e1cae378, a02200d5 and 7671aaff.
The fix of probation was tried before it was merged, at a4323982. Each figure is of one run unless more are named.

## Finds

| | What it takes | What showed | At 3db4aa1d |
| --- | --- | --- | --- |
| 1 | The example mapping, and a 200 with `error` and `id` | 10 of 10 orders were acknowledged with no bill. At the cabinet, `success: false` with an id became proof of a release. | The same, by reading |
| 2, [N820](bugs/N820-resumed-session-locks-the-shim-out.md) | An OpenSSL server that asks for a client certificate and has set no session context | Resumed sessions locked the shim out: 40 of 40 orders failed, under TLS 1.2 and 1.3. | 40 of 40 dispensed |
| 3, [N822](bugs/N822-successors-starve-a-full-server.md) | A TLS vendor with no ref and as many workers as `sockets`, at 150 orders a second | 101 orders failed, 7,205 answers were 429, and the median wait was 17 s. Two other setups slowed 9 and 23 times. | None failed, 0.3 s |
| 4, [N842](bugs/N842-quiz-gets-an-error-for-ever.md) | An `http` controller that answers 503 on connections beyond `sockets` | The quiz never passed, and the doubt was still open after 25 s. The manual does ask for 16 more connections. | Cleared in 3 to 4 s |
| 5 | One hospital's cabinet answers with a page and status 200, and the register's shim is restarted | 16 and 20 of another hospital's 20 controlled orders failed, in two runs. | 20 of 20 failed |
| 6 | A shared register refuses several hospitals, and its shim is restarted | With five refused, all 20 of another hospital's controlled orders failed in three runs of four. With three, 12 did. | Not run |

The first two were fixed in 7671aaff, and their reproductions then passed. The other four were open when this was written.

## What held

- **Restarts in place.** Four runs of 50 s at 150 orders a second, over `lines`, `mllp`, `http` and `http` with TLS, had 38 rounds of killed systems, often with a shim or the leader. Of about 30,600 orders none failed, was doubled or stayed in doubt.
- **One such run did not hold.** At a load of 270 it left 504 doubts for a person, and 2,421 orders failed. Its first doubt was the cell's first call, which fits the documented limit for a controller that has never answered. That cause was not proved. The same seed passed later, on a4323982, and is one of the four.
- **Spares and stale copies.** 36 swaps under load doubled no dose and raised no incident. After a single swap, new orders went on.
- **Settling after a swap.** For the cabinet, the register and billing, the successor's log alone was refused. The joined logs settled all 154 doubts, with no incident.
- **Ports.** A vendor with no ref and 5% of 429s took 1,000 orders a second for 65 s, on 69,274 connections. At most 1,168 ports were in TIME_WAIT, no order failed or was wrong, and the median was 380 ms.
- **Odd servers.** Resets in place of closes, a limit of 96 connections, and refs that recur between facilities gave no wrong or failed order. With the limit the median was 4.0 s against the old build's 0.6 s, and with resets up to 2.4 s against 0.7 s.
- **One instance's outage.** With a cabinet for 30 hospitals hung or dead, and five restarts of shims, all 8,081 orders of the others were acknowledged, with no 429. A cabinet that answered 502 or 429, or hung up, failed none of another hospital's 20 controlled orders. Nor did a register that refused one hospital.
- The reproductions of B3, B4, B5, B7, B11, B19, B37, B67, B87 and B101 no longer show their bugs.

B1 and B6 were only read. The fixes of B68, B79, B84 to B86 and B88 were not in these builds, and were not tried.

## The changed tests

| Test | Verdict |
| --- | --- |
| The engine's quiz tests, now at library 0 | As strict for that library. Other engine tests now start at library 1, so library 0 has less cover. |
| The simulator's "a moved system never fails a quiz" | Weaker. In a run with new addresses, or after one spare, its operator helps with every unproven void, so a quiz that wrongly fails would pass there. In other runs it is as strict. |
| The simulator's count of probes | Weaker. It excuses a probe that was refused or had an unproven void. One scenario bounds the refused ones. |
| The simulator's check of instances, now for each attempt | Looser, as B77 needs. |
| A voided call and a system with one connection | Stricter: it holds both the keeping and the giving up. |
| The log's naming of bad replies, and the table of a mapping's responses | Stricter. |
| The connector's in-memory server, its example vendor, its test of a closed socket, and the shim's test of addresses | Only their setup changed. |

## Leads

- `audit` reported `duplicate_call` for a log joined to its copy's, whose first lines are the same to the byte. The manual says that such lines count once, and `reconcile` takes them so. It was seen once.
- After ten blank spares in 45 s, about 1,900 orders were still pending when the driver gave up. The machine was at its busiest, so this may be only load.
- By reading: a spare performs its first call and dies before it replies, and the old controller is brought back. That passes the quiz and voids the call, though the cell may have seen the spare fail one.
- A controller that has never answered could prove itself after a restart, by its reply to another doubt of the same epoch.
- A new address forgets the answered calls, so by reading its first calls have only the protection of a controller that never answered.
- An error that names the socket's previous call, and not its own, would be passed over as a copy.
- HL7's null, `""`, as a bill's ref was not tried.
