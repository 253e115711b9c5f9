# N572. Another controller at an instance's new address voided the old one's doubt

**Showed.** On real processes. A cabinet with `settle` performed a call and never answered. Its table was given the address of a fresh controller, as the runbook advised for a system that is gone.
That was asked to settle the call, said `void`, and performed the second attempt. There was no incident.

**Cause.** An instance is known by its name. The newcomer's `settle` is false for that instance's earlier calls, and nothing on the wire told it from the same controller on a new address.
A REST API was safe: its address is among a redelivery's terms, and a lookup never voids.

**Fix.** Each epoch names its address, and the cell keeps the id of one call that was answered there. An attempt is settled only at the address that it went to, or at one that has repeated such a reply.
That question is the *quiz*. Its answer carries the address of its connection, since a late copy of the old reply would otherwise pass it. It costs one round trip and a tick, and only if a doubt outlives its address.

| Not chosen | Why |
| --- | --- |
| Take no void from another address | A controller that merely moves would leave each lost call to a person. |
| A recorded act that says whether it is the same controller | It rests on a person's word, where the controller can prove it. Shims take up a new address without any act. |
| Ask about the doubts themselves, and believe voids once one has a reply | A lone doubt that was never performed could never be settled. |
| A quiz in every new epoch, whatever its address | It would also catch a controller that is replaced in place. But each takeover by a standby would wait for it, and a system that lost its first calls would need a person. |

**What we had not foreseen.** A stranger logs its void, about a call that was performed. `reconcile` with that log would have raised an incident, saying that a dose which left had not. So the cell keeps the calls of its last 16 quizzes, and
takes no void of theirs for evidence. A cell that the hospital later moves to does not know them.

**Tests.** `quiz_test.go` in the engine, and `TestOnlyTheSameCabinetAtANewAddressSettlesItsDoubts` on real processes. In a fifth of the simulator's runs with faults beyond a minority, a system has another address whenever its shim starts.
The simulator has no stranger.
