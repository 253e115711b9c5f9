# Balancing cells

With `max_in_flight` cut to 256, a hot hospital had 72% of its orders refused while the next cell stood idle, and `status` exited 0.
The replicas knew only of overload at their queues. A refusal by the engine's rule of shares left no trace by hospital.

## What is measured

| Option | Verdict |
| --- | --- |
| Orders sent, one in 32 sampled, as `demand` was | A hospital at 50 a second gives 8 samples in five seconds. Resends count too: one that offered 250 a second showed as 544. |
| Orders in flight, from the engine | It is what `cell_full` goes by, but says nothing of a cell that is short of processors. A hospital whose cabinet hangs would look like the largest. Not built. |
| **Answers that were no 429, with the 429s apart** | Chosen. The first 256 of a second are counted exactly, and the gap then grows with the count. By arithmetic that is about 1,800 samples a second at 100,000, where there were 3,100. |

So a hospital whose orders are much slower than the others' is undercounted.

## What is evened out

The first idea was each cell's total. It undoes itself. A hospital may hold only as much as is still free, so it is refused once the total plus its own share reaches the limit.
A cell with one hospital of 340 and another with 500 in small ones look uneven by totals, and to fill the first brings the 429s back.
So a cell's *fullness* is its total plus its busiest hospital. A move must leave both cells less full than the source was, so a steady load has no cycle.
For the busiest hospital that comes down to comparing its neighbours here and there. Its own demand, which the 429s hide, drops out.

A difference must exceed three standard deviations of the counts. A cell that refuses nothing must also be a fifth fuller than the other, and lose a tenth.
A table test found that this tenth was measured at the source alone, so a hospital of 5,000 was moved to gain 100.

## Never back and forth

A load that swings can't be answered by any rule on one reading, so a moved hospital rests. That memory could be in the process, in a file or in the cells.
Only the last outlives a kill and is shared by two machines, so a move carries the time of its plan into the hospital's home. A person's move has none, and starts no rest.

Two balancers that each move one of two equal hospitals would swap the load over, and the rest would then pin both. A lock on the folder does not reach another machine, and a paused holder would stop the other for good.
So an offer names its plan and the latest that it knew of, and the source refuses one that missed a plan.

## On real processes

Two cells with `max_in_flight = 256`, two balancers, and one of them killed 0.4 s in. The machine's load average was about 150, so an order took half a second or more. Each audit was clean.

| Case | Moves | 429s in each 2 s |
| --- | --- | --- |
| 250 a second from one hospital, and 400 from 140 in both cells | 70 neighbours, each once | 1,063 at the start, and 2 after 16 s. They came back later, with the hospital alone: it was at a whole cell's limit on that machine. |
| The same hospital, with 20 neighbours and an idle cell | 1 | 1,188, and 26 after 10 s. They came back in the same way, and nothing moved again. |
