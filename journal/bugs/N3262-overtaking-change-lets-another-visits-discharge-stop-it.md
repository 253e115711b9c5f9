# N3262. A change with no start that overtakes its NW lets another visit's discharge stop the prescription

**Open.** An independent test found it.

**Promise.** The contract's §5: "the same messages in any order give the same state".

**How it shows.** A prescription for tomorrow's visit starts tomorrow. An XO with no start arrives before its NW. Today's stay ends, and the prescription is stopped for good. With the NW first it stays active. This is minor, and withholds doses.

**a0470668** stops it too. This is what is left of N3088.

**Cause.** `takeTerms` (`pharmacy/discharge.go`) notes the start that the XO keeps. With no earlier terms that is the XO's own date, and `Written` keeps the least for good.

**Fix to try.** Note no start for terms with `KeepsStart`, and have a discharge look at the settled start as well as at `Written`.
