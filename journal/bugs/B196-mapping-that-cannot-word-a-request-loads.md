# B196. A mapping that can't word some requests loads

**Found** by an independent test of a0470668.

**Showed** with `{remaining}` in the register's path, which left a movement in doubt, and with `"{drug} {kind}"` in billing's body, which billed no order.

**Cause** Only paths and headers were checked, only for a warning, and only against an order's request.

**Fix** Every text that needs a field is checked as the file loads, in lookups and replies too. The library writes a sample of a fact's request to learn what that lacks. A mapping that sends no `{kind}` is given no movement, so it may still need `{remaining}`.

**Test** `TestABadMappingIsRefusedByItsLine`, `TestAnOptionalFieldInAPathIsRefused` and `TestAFieldThatFactsLackIsNeededOnlyByAMappingThatSendsThem`.
