# N1545. Repeats still swamp a system that takes 2 s for each `settle`, in turn

**Found by** the simulator, as the remainder of [N1540](N1540-repeats-swamp-a-slow-settle.md).

**Shows.** A cabinet loses 12 or 30 calls, and then takes 2 s for each question, one at a time. In 4 of 12 such cases doubts were left after two minutes. At 1 s or less, all 24 cases cleared.

**Cause.** The shim holds back its repeats only while answers come at most `timing.call` apart. The system also works through questions whose sockets have been closed, and two of those in a row make a longer gap.
The shim then gives up the rest and asks them again, which makes the next gap longer.

**Not fixed.** To put unheard questions one at a time mended none of the four, and held up a question that would have been answered: see N1540.
To wait longer for every question would slow the recovery from each lost answer. A `timing.call` of several times the system's `settle` should avoid it, and `reconcile` clears the doubts.

**Test.** `testdata/known-bugs/calls/slower_settle_in_turn_test.go` is expected to fail. So is `slow-settle-over-http.py` beside it, which loses a single call on real processes.

**In format 13** the reproduction's seed happened to pass with 12 lost calls, so it now loses 25. Of three seeds, doubts were left in one with 12 calls, and in all three with 25.

**Waiting longer only at a slow system is not enough.** The next answer was expected within four times as long as the last took, with no cap at `timing.call`. The cases were 1, 12 and 25 lost calls, mute for 1, 5 and 12 s, over both protocols, under one seed.
At 2 s for each question, doubts were left after three minutes in 4 of 18 cases, where they had been in 7. At 1 s nothing changed. It was not kept, since it changes the shim's timing and leaves the fault.

Those runs also show that a single lost call is enough over `lines`: the cabinet then had 150 s of questions queued. No answer to a question that was given up is ever heard, so nothing that waits on answers can end that. The rate of unheard questions must fall.
