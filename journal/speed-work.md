# The speed work that has not landed

After 3db4aa1d, about a hundred commits took one machine from 75,000 orders a second to 130,000. CI refused them over [N811](bugs/N811-time-ahead-at-one-seed.md) and [B2](bugs/B2-test-counts-the-clients-own-request.md),
though both faults were older. Independent tests had meanwhile found a hundred bugs in 3db4aa1d, so we went back to that and fixed bugs first.
