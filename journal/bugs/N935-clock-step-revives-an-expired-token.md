# N935. A step of the clocks revived an expired token

**Found by** an independent model's test of the core.

**Showed.** Three wall clocks stepped back by half an hour, and a token that had expired released a dose. After a step forward, a good token got 401, which is final.

**Cause.** The cell follows such a step and doubts it, and holds an order's dates against both times. It held a token's end against only the stepped one.

**Fix.** A token is served if it is good at both times, gets 401 if it has ended at both, and otherwise gets 503. `access.CellTime` has the rule for the doors, where JWTs and senders' certificates had the same fault.
Reads follow it too, and from library 1 so does a command that was on its way into the log as the clocks stepped. A machine whose own clock did not step forward still serves a JWT that is good by it.

**Not chosen.** To go by the uptimes alone would keep every token good through a freeze of the machines.

**Cost.** A token that ends within the step gets 503 until the clocks are mended or the time is confirmed. If an identity provider's clock steps back with the cell's, by more than its JWTs live, that is all of its JWTs.
The cell can't tell those from expired ones.

**Tests.** `TestAStepOfTheClocksNeitherRevivesATokenNorEndsOne`, its twin for a JWT, and `TestATokenThatEndsWithinAStepOfTheClocksIsNeitherServedNorRefused`.
