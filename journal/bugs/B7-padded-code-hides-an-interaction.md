# B7. A padded drug code hid an interaction

**Found by** an independent model's test of the connectors.

**Showed.** An MLLP formulary with fixed-width columns said that d0010 interacts with `"d0011   "`. The patient got both.

**Cause.** Any text but the empty one was taken for a code, and compared with the chart's as it stood.

**Fix.** Each word of an entry counts, where a word is a run of the characters that an order's drug can have. So blanks, tabs, no-break spaces, `d0010,d0011` and `d0011^NAME` are covered, over every protocol and in a reply from a log.
The record keeps the reply as it was given.

| Weighed | Why not |
| --- | --- |
| Trim in the MLLP connector | The other protocols have the same fault, and the record would differ from the system's log. |
| Make such an entry a bad reply | Every order of a formulary that pads would fail, and so would a drug that lists "grapefruit juice". |
| A new version of the pharmacy's rules | That puts `:v1:` in every call's id. |
| Fold the case too | Codes that differ in case are two drugs to the rest of the product. |

So the engine reads the further spellings from library 1, through `History.RecentLike`. They are left out of the mark by which a read is known again. Otherwise an order that had called the cabinet before the raise would have met a fault after it.

**Tests.** `TestNoPaddingOrNameBesideACodeHidesAnInteraction` fails without the fix. `TestAnOrderThatPassedAPaddedCodeBeforeTheRaiseEndsAsItBegan` holds the raise.

**Cost.** It waits for `upgrade`. A word of a name may be another drug's code, and reject an order that a pharmacist must then override. `audit` at first objected to such rejections ([N1203](N1203-audit-objects-to-right-runs.md)).
