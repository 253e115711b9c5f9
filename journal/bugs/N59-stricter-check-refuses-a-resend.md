# N59. A resend that a new build's `Check` refused was told that nothing was admitted

**Showed.** In the review of [N37](N37-resend-that-cannot-be-planned.md). A task was done, a build with a stricter `Check` took over, and the resend was refused as malformed.
Its sender might use a new id, and have the task done twice. A build that required a new field did the same.

**Cause.** `Check` ran before the id was looked up, at each door and in the engine. So did the default parser's demand for every field.

**Fix.** Such a refusal stands only if the id is free. A `PUT`, a line of a stream and `Server.Submit` all go through `Service.UnlessResent`, which reads the id's record and
asks `Same`. Only a resend goes on to the log, where the engine now looks the id up before it checks. We did not simply send every refused request to the engine: that would
put it on five disks, and give `Plan` what `Check` is there to keep from it. An application's own `Parse` that refuses a body leaves no request to compare, so it must go on
reading what it once took. The guide says so, as it does of `UnmarshalJSON`.

**Test.** `TestAResendGetsItsRecordAtEveryDoorThoughANewBuildRefusesIt` and `TestAResendGetsItsRecordThoughItLacksAFieldThatIsNowRequired`.

**Cost.** A request that `Check` refuses, or that lacks a field, costs a read. It gets 503 while the cell can't be asked, 307 at another cell, and 422 if its id is another
task's. `Same` may be given a request that `Check` refuses. The pharmacy's answers do not change, since its parser refuses all that its `Check` does.

**Reviewed.** A second model streamed 30,000 refused lines at a replica that held its answers. No more than 8,192 waited, at 9 KB each, where the gate counted 4 KB ([N138](N138-waiting-line-is-undercounted.md)). Each line was then
answered, each resend got its record, nothing was admitted, and no goroutine was left. A bad order at the pharmacy's JSON door still gets 400 with no replica behind it, as
`TestWhateverIsNotAFieldOfAnOrderIsRefusedByName` shows. The new tests ask more than the known bug's did.
