# N1050. `unfence` did not name the shim that it waited for

**Found** by an independent model's [test of the last fixes](../test-of-the-last-fixes.md).

**Showed.** With one of a system's two shims down, `unfence` said only "a shim of billing". And `--despite billing:unheard`, given for a lost standby, also ended the wait for the shim that remembered the lost time.

**Cause.** The sign was the system's, though the testimony is each shim's own.

**Fix.** The sign is `SHIM:unheard`.

**Cost.** A script that gives the old sign must give the new one.

**Test.** The test in `e2e/restored_tokens_test.go` demands the shim's name. So does `TestAShimIsAwaitedByItsNameUntilThatVeryCellHearsIt`, which a second model wrote and saw fail with the fix undone.
