# N38. A call or a note still lost a value that has an encoding of its own

**Showed** in the review of [L2](L2-json-changes-values.md). A `big.Int` in a map, an `any` or a note was written as `{}`. A struct that embeds `time.Time`,
in a note or an `any`, lost its other fields. Beside a part that can't be decoded, text that is not UTF-8 was changed.

**Cause** The check of the round trip trusted every type that codes itself, though `encoding/json` calls a pointer's method only where it has a pointer.
It also checked nothing at all if decoding failed.

**Fix** It trusts an encoding only where that is used, and is the value's own. A value that can't be decoded is still searched for what JSON would lose.

**Test** `TestAValuesOwnEncodingIsTrustedOnlyWhereItStandsForThatValue`.

**Cost** Such a value is now a fault.

**Reviewed.** A second model read the fix against values in maps, in an `any` and behind pointers, and found nothing. No case was run.
