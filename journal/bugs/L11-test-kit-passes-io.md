# L11. The test kit passed rules that do I/O

**Showed** in `test-kit-passes-io.py`: mail, an HTTP round trip, a write to a socket and `log.Fatal`.

**Cause** The kit listed a few functions that are forbidden.

**Fix** It now lists the standard packages that only compute (`once/oncetest/pure.go`), and refuses a call into any other. It also refuses a file, a socket or
a writer that the rules did not make themselves. Calls into other modules are still not followed, as the kit's documentation says.

**Test** The new cases of `TestRulesThatAreNotDeterministicAreNamedFromTheirSource`.

**Cost** A harmless use of a package that is not listed needs `//oncetest:allow`, and so does `time.LoadLocation`.

**Reviewed.** A second model read the list of pure packages and its exceptions, and found nothing. A call through an interface of the application's own is not followed either, as the kit's documentation says.

A third model found that the list let `sync.WaitGroup.Go` through, which is [N184](N184-test-kit-passes-a-wait-group.md).
