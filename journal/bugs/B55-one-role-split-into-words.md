# B55. A JWT's one role was split into words

**Found by** an independent model's review of what the code assumes of other systems.

**Showed.** `"roles": "trainee pharmacist"` overrode a limit, and `"ward admin"` was sent a backup. Some providers write a claim with one value as a text.

**Cause.** Any claim that was a text was split at spaces, as only `scope` is defined to be. So was the claim of hospitals.

**Fix.** Only the claims `scope` and `scp` are split, and only at U+0020. Any other text is one name.

**Weighed, or tried and dropped.** A setting would have left the hole open wherever someone turned it on for one claim's sake.

**Cost.** A site that put several roles in one text under another claim must send a list.

**Test.** `TestOnlyAScopeIsSplitIntoWords`. One row of `TestJWTGetsNoMoreThanItsIssuerMayGive` pinned the splitting, and now gives the same four roles as a list.
