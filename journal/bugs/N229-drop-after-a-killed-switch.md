# N229. After an `authority switch` that was killed, `drop` left no replica able to start

**Showed.** On real processes. `authority switch` was killed as it wrote `placement.json`. Then `keys` ran, as its timer has it do each day, and `authority drop` exited with 0.
The next replica to restart refused the placement's signature, as every one would have. The key that had signed it was erased, and `switch` could not be repeated.

**Found by** a testing model, from reading.

**Cause.** The command first made the newer authority the one that issues, and then signed the placement. Any renewal after the first step gave the nodes the certificates that `drop` looks for.

**Fix.** The placement is signed first, by the newer authority, which every node trusts by then. Until the switch itself is on disk, `drop` is refused, with or without `--force`.

**Test.** `TestASwitchThatStopsShortOfThePlacementCannotBeFollowedByADrop` fails without the fix. On real processes the command was killed at each of the two writes: `drop` was refused, a replica restarted, and the rotation was then finished.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix. On real processes they killed `switch` as it replaced the placement, the authority's key, and a node's certificate, and then ran `keys` and `drop --force`.
`drop` was refused in the first two cases, and the rotation could then be finished. A replica restarted and served after each kill and each `drop`. Bundles for separate machines were not tried. They found no fault.
