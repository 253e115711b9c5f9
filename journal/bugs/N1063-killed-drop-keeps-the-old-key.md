# N1063. A killed `authority drop` keeps the old key

**Found** by a model that read the code, among [the leads about restores](../leads-restores.md).

**Shows.** After a kill between the command's two writes, the old authority is no longer trusted, but its key stays in `ca.key` until the next rotation. A second `drop` says that there is only one authority.

**Cause.** `Drop` writes the roots and then the keys. `LoadAuthority` passes over a key whose certificate is not trusted, so the second run sees no rotation.

**Not tried.** A `drop` that finds such a key could write the keys again.

**Still open.** `testdata/known-bugs/keys/killed_drop_test.go` shows it, from the files that such a kill leaves.
