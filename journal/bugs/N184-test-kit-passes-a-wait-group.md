# N184. The test kit passed rules that start a goroutine with `sync.WaitGroup.Go`

**Showed** in a unit test. The kit says that it refuses code that starts a goroutine, and passed such rules on 100 seeds.

**Cause.** [L11](L11-test-kit-passes-io.md) lists `sync` as a package that only computes, and the kit looked only for the `go` statement.

**Fix.** It refuses that method too.

**Test.** The case "a goroutine of a group" of `TestRulesThatAreNotDeterministicAreNamedFromTheirSource`.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix. By reading, no other name in `sync` starts with `Go`, so nothing else is newly refused. No further case was played. No test was replaced.
