# A11. A double charge raised no incident, though both replies arrived

**Showed.** `double-bill-raises-no-incident.py`: a proxy delivered one call to billing twice, and both replies reached the cell.

**Cause.** Replies were compared only by their declared fields, and billing's has none.

**Fix.** Two replies whose `ref`s differ are two performances (`samePerformance` in `internal/core/engine/repeat.go`). An abridged reply goes by its
`logged_ref`, and a `manual:` or missing ref agrees with any. A reply that answers a call is also held against the proof that was kept while the call
was out. For two replies that both follow a resolution, see [N46](N46-replies-after-a-resolution.md).

Nor is the ref of any other resolution taken for the system's, since a person may have made it up. The simulator found that, as a false incident at seed
34375145616451.

**Test.** `TestADoubleChargeIsAnIncident` and `TestRepliesThatDifferOnlyInTheirRefsAreTwoPerformances`.

**Cost.** A system's `settle` must give the `ref` that its reply gave, or the cell raises `performed_twice`.

**Reviewed.** A second model tried refs after each kind of resolution. Two replies that both followed one raised nothing, which is now
[N46](N46-replies-after-a-resolution.md). Not to trust a resolution's ref is right, since the API takes any.
