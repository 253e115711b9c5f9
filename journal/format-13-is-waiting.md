# Format 13 is built, and has yet to pass the whole CI

The branch `format-13` (a76a6ccb, on ecc3a521) has format 13, the engine's split, the new CI, and the rules that replace the mechanisms which guessed.
No whole run of `.ci/run` has passed on it, so main does not have it. Its own journal tells the rest: begin with `rules-of-format-13.md` there.

```sh
git fetch journal/format-13.bundle format-13:format-13   # if the branch is gone
git merge format-13
git rm journal/format-13.bundle journal/format-13.patch journal/format-13-is-waiting.md
```

`format-13.patch` is the same change with no history, for `git apply`.

## What each run of CI found

| Commit | Passed | Failed | Mended by |
| --- | --- | --- | --- |
| 61e171b0 | Lint, models, the simulator with all its seeds and planted bugs, and the quick tests. Beside it, interop. | One test under `race`: a shim counted its challenge as a call. Beside it, one test in the browser. | 400c9580 |
| 400c9580 | Lint, models and the other simulations. Beside it, `outsider`, `controllers`, `portable` and `release`. | The fresh seeds 94730977966977 and 219186015846962: a spare passed a quiz by voiding it, and a dose left twice (N2141). | 74527db0, which keeps both seeds |

a76a6ccb also has the fix of N2041, in the HTTP connector, which came after those runs. `.ci/run simulator` passed on it, so its draw of seeds is good until a Go file changes. No other step has run on it.

## What went wrong

- The first whole run began 105 minutes in. Until then, eight test runs at once kept the load at 200 to 350, and the simulator never finished. A whole run takes 27 minutes only on a quiet machine.
- A one-line fix (N2062) turned `store` on for every test of real processes, after the one full run of `e2e`. That broke the count above.
- CI stops at its first failing phase, and the tests of real processes come last. So a plain, repeatable failure there showed 38 minutes into the run. Play `race` and `browser` by themselves before a whole run.
- The fix of that count was in Go, so it drew new seeds. They found a real doubled dose, which the draw before had missed.
