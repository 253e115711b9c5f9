# An independent test of the upgrade, of the fixes to expiry and to the nodes, and of the changed tests

This is the report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

An independent model ran these on real processes, at commits from ed29304c to 9a2fdd5a. The old build was 3db4aa1d.

## Finds

1. N867. **`upgrade` from the old executable leaves a cell without B18's fix, for good.** The old command raises the cell to library 1 with no naming. No later `upgrade` or `settings --apply` adds one, and `status` exits 0.
   One edited site then released a second dose. With the new command it released one. It still showed at 9a2fdd5a.
2. **The fix of N927 overwrote a file of three older tests,** and nobody had declared that. They passed unchanged, and 2675fa55 gave them back.

## What held

**Five whole rolls.** Each had two cells that the old build had made, three cabinet instances, standby shims, and systems that lost 0.4% of their replies. Each went forward, back, forward and through `upgrade`, under load.
Old and new commands moved hospitals, changed settings, issued and revoked tokens and took backups meanwhile. One roll used SIGKILL, emptied disks and `mllp`. One used `http` with no `settle`, and `reconcile`. The last was at 9a2fdd5a.

- 15,665 JSON orders, with cancellations and overrides, matched the action logs and one serial order.
- 5,200 orders were sent by HL7 or FHIR, with resends and cancellations. None was dispensed twice, or dispensed though its cancellation was confirmed. In the first two rolls, many lacked a date and were rightly refused.
- 152 runs of `move` succeeded, some of them to the cell that had the hospital. From 22 to 26 calls were in doubt at each raise.
- Of 120 looks at a cell on both builds, 76 found an old leader and 44 a new one. No replica diverged or ended.

**Other cases on both builds.**

- Four restores mixed the builds of `backup`, `restore`, `unfence`, the replicas and the shims. Each then went back, forward and was raised. All 1,978 orders were right.
- A REST vendor gave 656 errors and hang-ups in bursts. 1,192 orders gave 1,058 doses, none twice, and no replica diverged.
- 31 odd HL7 and FHIR messages were placed at one build's door, and resent or cancelled at the other's, both ways and after the raise. No dose was doubled, and no confirmed cancellation was lost.
- A dose that was in doubt at the raise was not released again by a spare. An order with its own end, in flight at the raise, ended alike on replicas that had restarted and on those that had not.
- With markers cleaned away under load, and with vouches given one by one, a cell of three served again within about a second.

**Expiry.** A random run had a retention of 12 s, ids that were used again, repeated cancellations, overrides, outages of billing, crashes and changes of the window, with 54 runs of `move`.
Its 3,356 answers and 129 paged lists showed no record gone early, missing from a list or listed twice, no dispensed one kept late, and no dose under a cancellation. A hospital also moved to a new cell while its first cell was down.

**The reproductions** of B22, B23, B30, B36, B47, B48, B65, B92, B96, N921, N924, N925, N927 and N933 to N936 pass. N932 was covered by the cleaned markers. The fixes of B29 and B82 were read and not run.

## Smaller things

- After the raise, the old `acts` and `settings` fail on the unknown field `agreed`. Before it, the old `acts` fails on `sightings`, once new nodes have lifted a fence.
- While a cell runs on both builds, a message that only one accepts can get a final refusal at one replica and be dispensed at another. A lone filler's number and a patient's type in lower case both did.
- One clean roll logged `the log ends in entries that only another build may decide` as an error, and went on by itself. Two rolls logged `no checkpoint was written in time` once, on a very busy machine.

## The changed tests

These verdicts come from reading. No checker was run on a planted fault. The audit is unchanged.

| Change | Verdict |
| --- | --- |
| The client's fake leaves out requests for the placement | As strict for orders. Those requests are no longer counted. |
| HD and on-hold became XO and draft, also in the FHIR examples | As strict. |
| AR for a bad token, 405 for DELETE, the county's patient, `forbidden` for h2 | As strict. Each pins the new answer exactly. |
| Logs are declared originals, for the operator, the mover and the simulator | No assertion changed. The random runs never try a copied log. |
| Quiz tests at library 0, and other engine tests at library 1 | As strict, but only four tests chose library 0 at 92431b8e. Every rolled cell runs that until it is raised. |
| The simulator's "a moved system never fails a quiz" | It was weaker for a while. 1d062ff8 holds it again. |
| A bad sector, the trail's two tests, the lenders' rows, an empty log in `reconcile`, the cell that comes back elsewhere | As strict or stricter, for the new behaviour. |
| The outsider names `cabinet:witnessed` | As strict. It still demands the refusal first. |
| The tick to 08:30, the JWT's roles, the console's Close, a ping's price, the cleared `Committed`, the roll call's one answer | As strict. |
| FHIR's pages and searches | As strict. |
| The outsider's FHIR search | Weaker as the fix needs: no prefix, and no oldest dose. It also overlooked a completed entry with no quantity, which 2675fa55 mended. |
| The simulator's refused dates, and the operator's widened window and second replay | As strict. The excuse needs the exact cause, though any cell's fence will do. |
| The outsider's allowance for a restore | It took any refusal, which 2675fa55 narrowed. It still drops every attempt of such an order. |
| The shim's sixteen failures, the vendor's sendings, the credentials, the bookings | As strict or stricter. |
| The simulator's instances | Weaker. The check no longer ties a call's attempts together, and does not ask that the earlier ones were void. The new planted bug is about probes. |
| The simulator's count of probes | Weaker for a system that refuses. One scenario bounds that in place of every random run. |
| The simulator's voids as proof | Narrower as the fix needs. It takes the engine's own word for which voids are unproven. |

Changes that had not been put up for this review: the three that were deleted, and rewrites of the tests of a renewed certificate, of a bad reply's name, of a spare's log, of a stalled copy in a guided reconcile, and of a server with few workers.
The last no longer bounds the time, and demands that no call is handed back. The spare's log is now tried only against a call that had its own reply. The others are as strict.

## Leads

- N936 takes a lender whose file is missing or cut short for one whose file has expired. The same cut on four disks may still set one aside.
- B65 covers segments and tables. An unreadable block of a log or a manifest was not tried.
- No reassignment of an instance, step of the clocks or rotation of the authority was tried in a cell on both builds.
