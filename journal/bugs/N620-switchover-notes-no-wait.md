# N620. A replica that restarted during a switchover diverged

**Showed** in the simulator, with `--crowd --seed 54708434647168`. A replica that had taken a snapshot had another digest than its peers. One order's timeline differed, and nothing else.

**Cause.** A switchover of the register held a controlled order before its cabinet call, and noted no wait. The cabinet's epoch then closed, which wakes no such order.
A restored engine runs every task once more. So it alone met the closed cabinet, and noted that as the call's first wait. The engine before the flat task had the same code.

**Fix.** A switchover is noted as a wait for that system. The engine also asserts that every call which is held has noted one, so another such path would fail at once, with no restart needed.

**Tests.** `TestAnOrderThatASwitchoverHoldsHasNotedItsWait`, and the seed.
