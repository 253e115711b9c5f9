# N3260. A resumption starts a changed duration again, and doses leave after the course's end

**Open.** An independent test found it.

**Promise.** The page on prescriptions: a resumption "lifts no limit that it leaves out". The contract's §5: no dose leaves after `end`.

**How it shows.** Plain use. A course began three days ago. An XO with no start gives it a duration of two days, so it is over. An RL repeats the dose and the frequency, with now as its start, and no end or duration.
It gets AA, the end moves three days on, and a dose leaves. If the duration came with the NW, the end stays. The order of arrival is no matter.

**a0470668** releases nothing, since its RL sets no terms. This is what is left of N3080.

**Cause.** `settle` (`pharmacy/wording.go`) takes the end from the XO, and counts its duration from `b.start`. That is the latest terms that gave a start, which is now the RL.

**Fix to try.** Count a kept duration from the start that held at the XO's own `as_of`: keep, beside `EndBasis`, the latest terms with a start that are no later than it.
Simpler: while `EndBasis` has `KeepsStart` and a duration, let a later resumption's start not be the basis of that duration, or refuse such an RL by name.

The first depends on the order of arrival if the NW comes between the RL and the XO, since its start is gone by then. A fourth basis in `bases` would not: the latest terms that have a start and are no resumption without an end. It needs a stored field.
