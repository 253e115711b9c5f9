# N572. Another controller at an instance's new address voids the old one's doubt

**Open.**

**Showed.** On real processes. A cabinet with `settle` performed a call and never answered. Its table was given the address of a fresh controller, as the runbook advised for a system that is gone.
That was asked to settle the call, said `void`, and performed the second attempt. There was no incident.

**Cause.** An instance is known by its name. The newcomer's `settle` is false for that instance's earlier calls, and nothing on the wire tells it from the same controller on a new address.
A REST API is safe: its address is among a redelivery's terms, and a lookup never voids.

**Done so far.** The runbook says to give a new controller its own instance, or to settle the doubts first.

**Not done.** Keep the address in each attempt, and take no void from another. That closes the hole, but a controller that merely moves would leave each lost call to a person, where `settle` clears them today.
To have both, a change of address must become a recorded act that says whether it is the same controller.

**Another design, not tried.** Before it believes a void from a new address, the cell could ask there to settle a call that the old address answered. Only the same controller can give that reply again.
That needs no operator's word, but it needs a fallback for an instance that has answered nothing.
