# B157. A message behind an ADT was dropped with AA

**Found** by an independent test of a0470668.

**Showed.** An A08 and a DC in one frame got AA, and the dose left. So did a DC and an A03. `check` passed files that were joined with their byte order marks.

**Cause.** An ADT that changed nothing was answered before its damage was looked at. A cancellation's answer counted only hidden ORCs.

**Fix.** Every notice takes one path. A frame with several messages is cut at each header and gets AE, and the stops of all are made. `check` cuts at a mark too.

**Test.** `TestNoFrameThatHoldsMoreThanOneMessageGetsAAAndItsStopsAreMade`, `TestCheckReadsFilesThatWereJoinedAndNamesAnEncoding`.
