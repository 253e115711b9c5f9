# The test kit

Another application needs the same proof that the pharmacy has, and its author can't be asked to write a simulator or an audit.
`once/oncetest` gives both. Its package documentation says how to use it.

## One simulator

A copy of the simulator would soon lack the faults that the original learns. So `internal/lab/sim` now takes a *workload*
(`internal/lab/workload`): the application, its stand-ins, a generator of requests and an audit. Clients, faults, moves and restores stay
in the simulator. The other option was to export the simulator's insides to a package of the pharmacy's. That would have exported nearly
all of them, because the scenario tests reach everywhere.

Some checks need to know more of an application, such as which call is its point of no return. They are optional parts of a workload.
The pharmacy supplies them all and the kit none, so the kit's runs have no person who guesses at doubts, and don't check probation or
deadlines. Those are the library's own behaviour, and the pharmacy's runs check them.

To show that the split lost nothing, it kept the order in which random numbers are drawn. Over seeds 1 to 300, every count of what
the runs reached was the same before and after.

## The judge is a serial run

`internal/lab/serial` runs the acknowledged tasks again, one at a time, with fresh stand-ins. Each task gets a new engine whose clock stands
at its admission, so no lane, wait or checkpoint is involved. A separate interpreter would share less code with what it judges, but
every step of the rules would then go through an interface, on an order's path. So a mistake in how one task alone reads or
writes its state would be repeated here. The pharmacy's audit shares no code with the rules, and a test runs both judges on the same seeds.

A task is left unjudged, and counted, in two cases. Its cell's time was in doubt and it read a history at the very edge of the window. Or
the record of an earlier task is unknown, as when a cell is restored with tasks in flight.

## Rules that are not deterministic

| Option | Finds `time.Now().Hour() > 17` | Finds a rare branch | Names the line |
| --- | --- | --- | --- |
| Let replicas disagree in the simulator | No: they share one clock | Only if it is reached | No |
| Run again under `testing/synctest`, at other times | Only if a chosen time crosses the bound | Only if it is reached | No |
| Read the source with `go/packages` | Yes | Yes | Yes |

The kit reads the source, which takes under a second. That can't see into other modules or through most interfaces, and it also flags
harmless lines, which a comment can allow. So the kit also makes a serial run four times over, and names the first task that goes differently.
Two of those runs decode each reply anew, which finds rules that change a reply. We first tried a restart at each step for that, and it missed the case.

## What it leaves out

- An application whose requests have no date is simulated with records that never expire. The kit says so, since a real cell would
  take a late resend for a new request.
- A stand-in shows its state only in its replies. Two orders of calls that no later request could tell apart pass.

## The payments example, over 10,000 seeds

Seeds 1 to 10,000 pass, in under four minutes on twelve cores. They hold 483,568 tasks against the serial run and leave 1,386 unjudged,
through 6,601 moves and 1,158 restores.

At first three of them failed. After an outage of the whole cell, a slow clock made the outage seem short, and the replica with that clock
then refused a request with the right date for good, as too new. That refusal is now final only if three clocks agree on it (`mayBePast`).
The simulator still excuses it from a replica whose own clock is wrong if `ahead` is under a second, and when three wrong clocks have set the cell's time.
