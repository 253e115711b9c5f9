# The client, the operator's commands and chaos, for any application

All three were written for the pharmacy, and a second application could use none of them.

## The client

`once/onceclient` now has the connections, the resending and the operator's reads, and `client` adds the pharmacy's types.

- A doubt or an incident shows its task's request, whose fields the generic client can't know. Making every type generic
  would have forced a type parameter on the operator's commands, which have no use for one. Instead each value keeps the JSON
  that it came from, and the pharmacy's client decodes that a second time. Those lists are rare and short.
- `Place` must not pay for that, so `SubmitAs` decodes straight into the caller's own type. `BenchmarkPlace`, which counts the
  fake replica's work too, gives 60 allocations an order both before and after.
- The old client imported the cells' protocol buffers, for one line: the hash that places a tenant. The new one repeats that
  line, and a test holds the two together.

## Reconcile and resolve

Reconcile knew three things about the pharmacy. Each went a different way.

| What it knew | Where it is now |
| --- | --- |
| A lane is a cabinet and a drug. Voids go from the newest back within a lane. | The cell says each doubt's `lane`, from the task's plan. We considered one queue for each tenant, which needs no new field, but a busy hospital's voids would then take hundreds of round trips in a row. |
| A long reply can be cut down to `released`, `remaining` and `entry`. | It is cut down to the fields of the call's reply type. No hook is needed. |
| `remaining` and `entry` count a bin's calls, so a skip shows a missing line. | The hook `Recovery.Counts`. Only the application can know this. |

With several calls to one system, a position no longer orders a lane's calls, because one task can have two of them. So
both the voids and the check of a count order calls by position and then by the call's place in `App.Calls`.

Abridging became stricter in one way. It used to drop a field that was too long to keep. For a field that may be left out,
the rules would then act as if the system had not sent it, which is a guess. Such a reply now resolves nothing. It became
looser in another: a long reply with no `ref` used to be refused, though the same reply was taken if it was short. It is now
abridged without a `ref`, so the rules decide, and billing still refuses it.

`resolve` takes the lost reply as `--reply JSON`, and checks it with the call's own decoder before it sends anything. A
pharmacist should not have to write JSON, so `Recovery.Details` lets an application offer flags in its place.

## Chaos

`internal/lab/chaos` keeps the rig and the faults, and takes a `Workload`. `pharmacychaos` brings the pharmacy's load, its
independent audit and the floods. `serialchaos` brings requests from a generator and the check against a serial run, and
`oncetest.Chaos` offers that to any application. Its senders share a process with the rig's proxies, so it holds back new
requests while 5,000 are waiting. It is meant for hundreds of requests a second, and not for thousands.

Two kinds of fault are new: a clean stop of a whole cell, and a change of build. The other build is the same executable
with one byte added, so it has the same rules and another hash. Moving replicas at random would sometimes leave the
newest entries to a build that nobody runs, and the cell would rightly halt. So the fault moves just enough replicas to give
the other build three of the five. Every such fault then changes the deciding build, and all later faults meet a mixed cell.

The first long run of the payments example passed, but proved less than it seemed to. The stand-in's cards reached their
limits early, and after that most payments were declined and never reached the ledger. So the generic traffic now keeps
bringing in new tenants. These are runs of 100 faults at 100 payments a second, and none found a violation:

| Tenants | Outside systems | Cells | Paid | Rejected | Failed | Calls reconciled as performed / void |
| --- | --- | --- | --- | --- | --- | --- |
| fixed | no abilities | 1 | 2,236 | 4,557 | 168 | 364 / 10 |
| changing | no abilities | 1 | 5,426 | 1,055 | 325 | 428 / 131 |
| changing | ordered, with settle | 2 | 7,022 | 1,492 | 0 | 0 / 0 |

To see that the check can fail, we once made reconcile void the calls that the log showed as performed. A run of 20 faults then
reported 292 violations, beginning with cards that were charged twice.
