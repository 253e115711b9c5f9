# B174. `check` gave a false cause for UTF-16

**Found** by an independent test of a0470668.

**Showed.** It said that a message must start with MSH.

**Cause.** It looked only at the first byte.

**Fix.** It names the encoding.

**Test.** `TestCheckReadsFilesThatWereJoinedAndNamesAnEncoding`.
