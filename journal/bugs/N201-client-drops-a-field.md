# N201. The Go client dropped fields of a request, and the cell acted on what was left

**Showed.** A request embedded a pointer to its options. `onceclient.Submit` left out `"dry_run":true`, and a card was charged for a dry run. A request
with a `time.Duration` always got 400. The pharmacy's own fields were not touched.

**Found by** the model that tested the doors.

**Cause.** The client encoded with a quicker library than `encoding/json`, by which the cell reads. That library tests `omitempty` at the wrong address
behind an embedded pointer, writes a duration as text, and ignores `omitzero`. Nor did the client check the round trip, as the cell has since
[L2](L2-json-changes-values.md), so text that is not UTF-8 was changed on its way.

**Fix.** The library's checked encoder moved, unchanged, to `internal/core/exactjson`, and the client uses it. A request that JSON would change is not sent, and
gets a `*Problem` with status 400. Answers are decoded by `encoding/json`. The quicker library is left only with flat types of our own, and with text. There,
700,000 fuzzed inputs showed no difference in what it takes for valid, in its strings, or in how it takes a shown request apart.

**Test.** `TestARequestIsWrittenAsTheCellReadsIt` and `TestARequestThatJSONWouldChangeIsNotSent`. On real processes the dry run now charges nothing.

**Cost.** The client decodes each request once more, and reads answers more slowly. Neither was measured. It refuses a request with an unexported field
that is not zero, unless that is tagged `json:"-"`.

**Reviewed.** A second model reran the first case on real processes: the dry run charged nothing, and the duration was taken. Both tests fail with the fix
taken out. `resolve`, `reconcile`, `unfence` and over 300 tries of `move`, which send through the changed encoder, worked. Requests of other types were only
read, and the fuzzing was not repeated. Nothing was found.
