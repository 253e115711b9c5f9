# N2740. A rebuilt rejection shared its position with another hospital's order

**Showed.** A forgotten rejection whose override released a dose was rebuilt at the last position before that override which no log has. With `unfence --without`, some logs are not read in the same run, and one of them had that position.

**Cause.** No run can tell a rejection's position from one in a log that it lacks.

| Option | Verdict |
| --- | --- |
| Remember the guesses, and give a late order that has one a new position | Tried. An acknowledged dose changed its position, and the simulator objected in 2 of about 100 runs (seeds 7752 and 9925). |
| Give the rejection one of the million that the fence skips | Unique, but it then comes after its own override. |
| Have its hospital wait too | Days of 503 for a label. |
| Put the rejection's position in the id of its override's lookup | Exact, but the number in an id would have a third meaning, and rules with no lookup would lack it. |
| **An override skips one position for each order that it overrides** | Taken. No log can have those, so they need no reading. |

**Fix.** `skipForFirsts`. A run that lacks a log, or is late, gives each rejection a skipped position. One that sees every order still looks further back, where in a quiet cell it finds the very position that the client saw.

**Cost.** Positions have a gap before each override, as they do after each restore. Admission numbers skip with them.

**Not covered.** A lost time that a release before format 13 served has no such gaps. If that is restored with `--without`, the position is still a guess.

**Test.** `TestNoPositionIsShownTwiceThoughALogCameLate`. The simulator's count of a cell's records allows for the skipped numbers, so that it drops no check.
