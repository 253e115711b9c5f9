# The simulator

Faults on real processes come a few to a second and never replay. The cores have no I/O, clock or goroutine, so
`internal/lab/sim` runs them, with the real Raft and the stand-ins' model, on one event heap and one random source. Only
leaders tick Raft, so its crypto/rand jitter decides nothing. Messages cross as bytes. A seed costs about 0.12 s of
one core for 8 simulated seconds.

    unidose-lab sim --seeds 100000          # prints what the runs reached, and each seed that fails
    unidose-lab sim --seed 4711 --trace
    go test ./internal/lab/sim -plant       # the planted bugs too; -story traces the scenarios
    go test ./internal/lab/sim -scenario-seeds=120 -timeout=0

The simulator knows no application. The pharmacy's orders and audit are its workload, in `internal/lab/pharmacysim`: see [test-kit](test-kit.md).

**Each seed draws its own setup**: which faults are on, abilities, ordering, standbys, limits, one cell or two.
Ambushes line faults up at the design's known traps.

**Checked as it runs**: every applied entry is on three synced disks, every checkpoint of every life has the same
digest, no honest replica is outvoted, nothing stops or panics. **At the end**: all orders final, no doubts, a new
order dispensed, and the audit. When only two replicas were hurt at a time, no order may have failed.

**Healing everything hides bugs.** The first version did only that, and after one fix passed 6,000 seeds. Now half
the seeds first heal just three replicas and leave the faults of the other two on for good. That found a leader that
held its cell still (`bugs.md`).

**Planted bugs** are source edits applied with `go build -overlay`, so the product has no switch for them. All 22
are caught within the first 250 seeds, and each catching seed must pass without the bug.

Later bugs need rarer runs, such as one that moves hospitals, parks orders and then restores a cell. Some took thousands of
seeds. A seed's setup costs nearly nothing to draw, so such a bug names its *habitat*, and the hunt skips the seeds outside it. It still has only
the first 10,000 seeds, unchanged, so a catch still shows what a plain sweep would find. A few bugs that even so
turn up only once in thousands of seeds must be caught by a named scenario instead.

No seed is kept as a regression: any change to a core changes what it means. Bugs are kept as planted edits and as
scripted scenarios.

**It does not reach** the shells, damaged or full disks, replies that can't be understood, a pharmacist's word,
moves between cells, or the large fixed limits (2,048 requests, 64 connections, a full log). It does not measure
memory. It doesn't judge whether a failure was justified, except under minority faults. One known case: a leader
that wakes from a pause of the whole cell can tick a stale time, so an order admitted then has less than its deadline.
