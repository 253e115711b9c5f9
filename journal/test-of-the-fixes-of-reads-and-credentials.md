# A test of the fixes to input, budgets, the trail and a shim's credentials

This is an independent model's report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

All runs used real processes on loopback. The changes to the trail and to the budget of reads were tested just before they were merged.

## Finds

Each showed at least twice, and passed with its trigger left out. None lost an order or gave a wrong answer.

1. **A standby's renewals end the holder's token.** This is new with the fix of B86. It takes a provider that keeps one live token for a client. A standby now renews by its timer, and each renewal costs the holder a 401. Of 160 orders, 4 and 2 failed. On 3db4aa1d none did, once the standby had started.
2. **A token with no life left is still sent for up to a second**, so B85 is only half fixed. With an API that allows no grace, and tokens of 13 s, 3 of 200 orders failed, twice. By arithmetic, tokens of an hour have the same gap.
3. **One token's searches waited for each other in the new budget of reads** ([N900](bugs/N900-searches-waited-for-each-other.md)). A request kept what it held while it queued for more. 100 FHIR searches at once, of a patient with 250 doses, stopped that token's lists for 10 s, and then 29 and 61 got 429. 3db4aa1d answered all in 1.1 s. With the fix, 100 and 200 searches all passed in under 3 s.
4. **One facility's single 401 bars a good token for its whole instance while the provider is away.** 60 of 60 orders of another hospital failed. 3db4aa1d does the same.
5. **One instance's 401s use up a provider's rate limit**, since each brings a fetch within a second. With 10 tokens a minute, of 20 s each, 54 and 55 of a healthy instance's 160 orders waited over 10 s, and 0 and 8 failed. On 3db4aa1d, 154 failed.

## What held

- **B49.** Fifteen readers ran while the leader was killed, paused and stopped, twice each. All 6,558 reads at the other replicas got 200, the slowest in 0.83 s. Only the faulty replica gave 503. Each of 4,588 answered reads that could be told apart was in the trail exactly once.
- **Reads in a full cell.** With the cabinet down, 25,000 orders were sent and 8,109 got 429. Another token's 65 reads all got 200, the slowest in 0.54 s.
- **B90.** 5,000 resends on a stream under a second token all got 200, in 1.2 s.
- **B56.** A stream of 30,001 bad lines, sent before any answer was read, was answered in full, and left the replica at 65 MiB. A good line after 3,000 bad ones got 200.
- **B81.** The Go client idled for 6 s between bursts, and the leader was paused, killed or stopped just before four of them. All 50 orders and 50 reads ended within 0.57 s, and each dose left once.
- **B8 and B20.** An override with consent to 9 was rejected once the total would be 11. It can't then be overridden again, as designed, but that 409 says that only an order rejected for `dose_limit` or `interaction` can be overridden, which this one was. Five bodies with a null, repeated, escaped, miscased or unknown member got 400. Space and escaped text were taken.
- **B44, B55 and B74.** Empty or garbled filters of orders got 400 at the JSON and FHIR doors. A role of two words gave nothing. A subject of 255 bytes passed, and one of 256 got 401.
- The commands `status`, `doubts`, `incidents`, `trail` and `reconcile` of 3db4aa1d work against the new door, in a cell with no doubts.
- The existing reproductions of B39, B40, B61, B64, B66, B76, B80, B88 and B99 passed, once each.

## Changed tests

- The two tests of the trail that allowed a lost second are stricter.
- `TestAClosedTrailHasStoredEveryReadThatItTookAndTakesNoMore` has the same assertions, but its read is now stored before `Close`. So it no longer shows that `Close` flushes anything, which refusals still rely on.
- The doors' new fixtures for the trail change no assertion.
- The row of JWT roles, the price of a ping and the console's closing of a warning pinned bugs, and are as strict as before.
- The test of a call that can't be worded, and that of certificates, are stricter.
- The two tests of OAuth tokens have the same assertions. One now calls the renewal itself, so it no longer shows what starts one. B86's new test is meant for that.

## Not tried

- B57, B68, B69, B72, B73, B75, B79, B91 and N949 were not run. Their changes were read, but for B69, of which I saw none. The added step of the bookings test was not read.
- Each subject of a JWT may begin a read whatever the others hold, so many subjects might pass the budget of reads.
- A mapping that is read while half copied, and is valid so far, may be kept for good.
- The timer of a token seems to outlive a retired instance.
- A wait for the trail has its own 10 s, whatever `Prefer: wait` says. Slow disks were not tried against that.
