# N1063. A killed `authority drop` keeps the old key

**Found** by a model that read the code, among [the leads about restores](../leads-restores.md).

**Showed.** After a kill between the command's two writes, the old authority was no longer trusted, but its key stayed in `ca.key` until the next rotation. A second `drop` said that there was only one authority.

**Cause.** `Drop` wrote the roots and then the keys. `LoadAuthority` passes over a key whose certificate is not trusted, so the second run saw no rotation.

**Fix.** The key goes first, and a rotation lasts for as long as two roots are trusted. So the write that ends it is the last.
The bundles had the same fault, since they are written after a step that refuses to be repeated. Each step now brings them up to date before it may refuse.

**Not chosen.** A `drop` that erases any key with no certificate. A killed `add` leaves just such files, and `drop` would then report a rotation that never took place.

**Cost.** None.

**Test.** `TestADropThatStopsAtEitherWriteIsFinishedByTheNext`. No test kills a step before its bundles.
