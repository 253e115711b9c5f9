# Saying what is slow

**Problem.** Earlier builds had stalls whose cause was never found, and `status` exited 0 while no order got through.

**Stalls are measured in the shell, and decide nothing.** A node notes every delay of 25 ms or more, by kind. The threshold is that of the
shortest stalls seen on real machines. The cost is two readings of the clock for each turn of the loop.

- *A turn that takes long* and *a loop that wakes late* are told apart, since the first is mostly ours and the second the machine's.
- A busy link has a message every millisecond, and an idle one every 50. One threshold would miss every short stall or report every
  heartbeat, so a silence is judged by the gaps before it. A node that was itself stalled blames no link.
- The kernel's count of retransmissions would name a lossy link more exactly, but only on Linux, and it misses a link that is merely late.

**`status` goes by who is waiting, and not by a probe order.** A probe would need a hospital and a drug, and would release a dose. The leader
looks at the orders that have waited for longer than a call may take, and names what each waits for. A call in doubt with nobody behind it
is no reason to exit 1, and neither is a slow disk while three others are quick.
