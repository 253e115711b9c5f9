# More fixes wait in a bundle

Format 14 has landed as [its page](landing-format-14.md) describes it. About 80 more fixes are on the branch `mended` (581082c6), which is also in [`mended.bundle`](mended.bundle).
They did not land, since no whole run of CI passed on one commit of them in time.

## To take them up

```sh
git fetch journal/mended.bundle mended:mended
git merge mended
```

Then delete this page, its line in the index, and the bundle. Read `journal/mending-format-14.md` there, and its known issues.
**Land that before anything new.** Start a whole run at once, on a quiet machine. It takes about 45 minutes, and the branch's last commit has a draw of seeds that nobody has played.

## What CI said

| Commit | Result |
| --- | --- |
| a5b24192 | A whole run. The simulator's step failed, since one planted bug named a file from which its code had moved. Its fresh seeds and the first phase's other steps passed. We ended it there. |
| 3c56347f, which mends that path | The steps were run one by one. A fresh seed failed, which was the audit's own fault, N3601. We ended the two steps of simulations. `quick` failed on that seed, which the simulator had kept. Every other step passed, `race` too. |
| 581082c6, which mends N3601 | That seed passes, and every planted bug is caught. No step was run. |

## Bugs that this build has, and that its known issues lack

Three independent tests found these. Each has a file on the branch, and all are mended there.

| Id | What happens |
| --- | --- |
| N3420, N3428 | A resumption through HL7 or FHIR can erase a course's frequency, number of doses or end. **Eight six-hourly doses left in seconds.** |
| N3421, N3422, N3423 | A change or resumption for later can act now, so that a dose leaves early, or is larger. |
| N3424 | A resumption with a part of an order passes over a condition, or a death. |
| N3426, N3427, N3429, N3431 | A death, a discharge or a stop can get AA or 200, and stop nothing. |
| N3440 | After `retire`, a stale log passes `reconcile --void-absent`, and **a dose can leave twice.** |
| N3400, N3402 | A dose can be credited twice after an unlink. A long course takes no more returns. |
| N3401, N3403 | An unlink can restart a stopped prescription, or give it to the other patient. |
| N3425, N3430 | A FHIR search shows another system's prescription. `forward` gives an account as a record number. |
| N3432, N3441, N3442, N3443 | A change is wrongly refused. A lost return does not come off. `audit` fails a history from before an upgrade. A retired cell's bill stays in doubt. |

## What we learned

- The early whole run gave us a commit to fall back on. It took 55 minutes beside eight builders.
- The run that shook out the merged code came before the last merges, and one of those broke a test that takes a second. After every merge, run `go test . ./internal/lab/sim -run 'StillApplies|Link'`.
- `go test` holds back a package's output, so that failure stayed unseen for 20 minutes. The simulator's step should run that test first, by itself.
- Any edit of a Go file draws new seeds. Two of this part's four draws had a failing one.
- Here, a step of `.ci/run` that is ended by a signal reports the status 0. The branch mends that.
