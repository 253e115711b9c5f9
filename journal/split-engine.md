# Splitting the engine

**Problem.** The engine was one package of 15,898 lines, with 605 methods on one struct, and any of them could change any
saved field. The bars were 9,500 lines and 330 methods. **Both are missed.** `engine_shape_test.go` holds what was reached.

| Step | Lines | Methods |
| --- | --: | --: |
| ecc3a521 | 15,898 | 605 |
| After the first twelve packages, and with this release's features up to prescriptions | 13,782 | 531 |
| `instances`: the directory, queues, holds, windows, probation, challenges and news | 12,739 | |
| `forecast`, `tenants` and `proof` | 11,565 | 409 |
| `ends`, `acts`, `agreed`, `records`, `rollcall`, the horizon, the turns of parked tasks and the importer | 10,934 | 389 |
| With subjects and facts | 11,355 | 400 |

Three files change a call's binding, of which two only load it.

## How a part gets the time and the settings

Nearly every part reads those, and four had therefore been given the whole `wire.EngineState`.

| Option | |
| --- | --- |
| Pass them as arguments | `breaker` does, and it suits a leaf. The forecasts would pass five values through four levels. |
| A message of its own for each part | Cleanest, but it changes the saved form. The oracle then can't check the move, and old checkpoints need a migration. |
| An interface to the engine | An order reads the settings dozens of times, and each would be a call that is not inlined. |
| **Pointers to fields** | Chosen. `present.Cell` has those that all may read, and only getters. A part keeps pointers to its own. |

Only the last was built. A constructor still sees the whole state for a moment. The test forbids keeping it.

## The method

Each large group first got a struct of its own inside the engine, in one commit. A tool then moved its files and exported what
the engine still used, in the next. The small ones moved in one step. Builds after `instances`, `forecast`, `proof` and the last
step each agreed with the old engine on 60 fresh seeds, by `sim --oracle`.

`instances` knows a task only by its number, and calls back through four methods. `proof` gets an attempt and a reply, and
calls back through two interfaces of four. `forecast` calls back only to have the tasks behind doubts counted. An order meets none of those unless something is amiss.

## What it costs

`BenchmarkAnOrder` allocates nothing, as before. These are its instructions under cachegrind, with no profile for the compiler.
Each is the difference between 45,000 and 15,000 orders, and includes the benchmark's own work.

| | Instructions for an order |
| --- | --: |
| Before | 98,055 |
| As moved | 98,675 |
| With `reviewCredit` and `turnUS` inlined again | 98,025 |

I expected a pure move to cost nothing. But a getter, though inlined, counts against its caller's budget of 80, and four small
functions went over it. `late` still does, by one. A call's id has become
a little cheaper to make, which pays for that. Times were not compared.

## What is left, and why

- **The tasks themselves**: their layout, passes, calls, lanes, doubts and ticks. That is the machine which the rest serves.
- **Cancellations, overrides and resends**, about 800 lines. They work on copies of tasks, and could go behind a small interface.
- **Fences and replays**, about 1,100 lines. They build tasks field by field.
- **About 110 exported methods**, many of which only forward. Read-only accessors would take some 30, as `Instances` took 7,
  but change hundreds of callers and no ownership.

Features were being written in the second and third meanwhile. Even with both gone, their glue would leave the engine near 10,000 lines.

The walls are not whole. The engine still calls an instance's breaker, ring and stream directly, and adds to its counts, since each
call does that. `fence.go` sets the floor of the epochs and one date of `ages`, and the queues of parked tasks are plain messages that a move and a fence edit.
