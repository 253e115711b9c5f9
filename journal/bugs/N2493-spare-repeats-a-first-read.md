# N2493. A spare was believed about a first read, and made it again

**Showed.** Seed 43213561908880. A formulary with `settle` and no `store` was replaced by a spare, which performed a first call and lost its reply. A second spare called that void, and performed the next attempt.
No call that changes something could meet this.

**Cause.** It was by design. A void with no proof was believed if its call was read-only, and the simulator kept spares away from that case, but asked only whether the system had answered *some* call.
That was a guess, and the brief excuses no call from "at most once" unless the operator has declared it `repeatable`.

**Fix.** The exception is deleted, in the engine and in the simulator. Such a read is in doubt, as with no `settle`, so its order fails and nobody is needed.

**Cost.** Without `store` or `repeatable`, a read that is lost before its system has answered any fails its order, where it was made again. That is once in a database's life.

**Test.** `TestASpareRepeatsNoFirstCall`, for the formulary.
