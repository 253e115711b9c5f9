# N183. A request with a line end in it reached its system as broken lines

**Showed** in a unit test. A call's type may encode itself with `AppendJSON`, and one that uses `json.Encoder` ends with a newline. The cell took that request, and the shim wrote it as it was,
so the system read lines that were not JSON. The pharmacy's requests have no line ends.

**Cause.** The line protocol took every request to be one line.

**Fix.** The shim writes a space for each line end. In JSON they can stand only between tokens, so the request means the same.

**Test.** `TestARequestOfSeveralLinesIsSentAsOne`.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix. By reading, only the request's bytes in the shim's own buffer change, over `http` too.
The cell does not check that a request which encodes itself is JSON, so a bare line end inside a string, which is the application's mistake, also becomes a space. No test was replaced.
