# A public API that can't be misused quietly

**Problem.** At 8cd06f5 the engine was generic in name only. A task made one call to each system and claimed one subject, and
its rules held the engine's own task. By reading alone we found three quiet ways to go wrong: an outcome returned while a harmful
call was out dropped that call, a second call to a system returned the first one's reply, and rules could overwrite their
position. A panic in the rules would have stopped all five replicas, and again at each replay.

## Waiting: errors, panics or coroutines

The rules are run again from the top after each reply, since that is what lets a task be saved. The question was what a step
does when its reply has not come.

| Option | Why not, or why |
| --- | --- |
| Block in a coroutine. | A blocked function can't be put in a checkpoint, and each task in flight would hold a stack. |
| Unwind with a panic. | It is safe, but costs a panic and a recovery for each call, and a `recover` in the rules defeats it. Not measured. |
| Return an error, and trust the rules to pass it on. | One ignored error sends a call that was built from an empty reply. |
| **Return an error, and stop the pass.** | Chosen. After the first "not yet", no step has any effect and the outcome is ignored. Forgetting to check is harmless. |

Calls that go side by side use `Start`, which returns nothing and so has nothing to misread. A task never ends before every call
that it made is answered.

## Calls are declared, not named as they are made

The first sketch named a call where it was made, as Restate's steps are. But a call must join its lane at admission, before the
rules have run, or the lane would not be in position order. So an application lists its calls, and a task makes each at most once.
That also gives every call its own types and keeps a task a flat array. The price is that a task can't make calls in a loop.

## State: two kinds

A plain `State` is claimed at admission and taken in turns. That would have made a patient's eight morning orders wait for each
other. We considered keeping several versions of each value, as BOHM does, so that reads need no claim. One task in doubt for a day
would then pin a day of versions. A `History` does the job with no versions: it is only added to, each entry has its task's
position and a tag, and a reader waits only for the tags that it asks for.

Changes are held in the pass and stored at `Commit` or at the end, so a task that fails leaves nothing behind. What a task has read
is kept with it, so a later pass reads the same. That replaced the pharmacy's hand-kept `Memo`.

## Faults

A panic or a misused step fails its task if that has changed nothing outside. Otherwise the task is set aside as an incident, and is
not run again until a person closes that. This is also what lets a mended build start: [builds](builds.md) refuses one that would
take a running task another way. The record holds only a fixed sentence, because a panic's own text may differ between replicas.

## State moves as state

Charts used to be rebuilt from the moved records, which can't work for a balance that is older than every record. A page of records
now brings the values that they claim, and the pages also sweep through all of the tenant's plain values (`engine/sweep.go`). Two
cases needed care, and both are in `TestStateMovesWithItsTenantEvenIfNoRecordIsLeft`: a delayed page must not put back an older
value, and a tenant that returns to a cell must not find the keys that it deleted while away. The source does not yet delete its copy.

## What it costs

`BenchmarkAnOrder` is one order's cost to the one thread that applies entries. These are three runs each on a quiet 32-core AMD host.

| Commit | What it has | µs an order | allocations |
| --- | --- | --- | --: |
| 8cd06f5 | an earlier build | 16.1, 17.1, 15.6 | 31 |
| 979efe2 | fail closed and security, before the library | 15.7, 16.0, 16.3 | 21 |
| 792896d | the first typed API | 25.5, 26.9, 21.1 | 30 |
| d27c245 | programs and replies are reused, and a last pass is skipped | 21.2, 20.7, 19.7 | 23 |
| 0afe049 | the library as finished | 20.3, 20.2, 19.5 | not counted |

We first blamed allocations, and removed seven of them. The rest is spread thinly: a task and its program grew by about 700 bytes,
all of it cold by the time that a reply comes, and each step passes through a typed wrapper. [Earlier benchmarks](earlier-benchmarks.md) has
what that does to a whole cell. Flat tasks, which the work on capacity calls for anyway, are the next design to try.

## What tripped a newcomer

A model that had read only the guide wrote a warehouse in a module of its own: five calls to four systems, a `State` and a daily limit.
It then made 16 mistakes in it on purpose. The first three rows are mistakes that it made without meaning to.

| What tripped it | What changed |
| --- | --- |
| It called `InOrder` for each item of a list. Each lane silently replaced the last, and the kit then told it to use `InOrder`. | A second lane refuses the request, and the error says why. To give a call many lanes would change the engine and the shim, and was not tried. |
| A stand-in's nil slice became `null`, and the kit said that the reply "lacks" a field which it showed. | The error names the `null`. It still counts as missing, since to take it for an empty list would be a guess. |
| The guide did not say that `Recent` returns entries, and not events. | It does now. |
| A stored struct with unexported fields lost them, and passed the kit, because the serial run lost them too. | Such a type is refused when it is declared. |
| The errors for a note's name, for calls out of order and for a mistake in `Plan` did not give the rule that was broken. | They do now. |
| A stand-in whose request type named a field differently passed the kit. | Only the guide warns of it, since a stand-in may rightly ignore a field. |

`TestTheGuidesApplicationWorksInAModuleOfItsOwn` now takes the guide's files from its text, builds them in another module, and runs one seed.
