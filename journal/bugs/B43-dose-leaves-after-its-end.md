# B43. A dose that had waited left after its order's end

**Showed.** An order ended 3 s after it was sent, and the cabinet was away for 20 s. The dose left 17 s late.

**Found by** an independent model's test of the documents' caveats.

**Cause.** The end was checked only at admission.

**Fix.** `Plan.Ends` brings the task's deadline forward. So the tick fails it, its vote carries that deadline to the shim, and a void call is not made again. Deadlines no longer come in the order of admission, so the engine keeps the earliest end, and looks through the tasks only once that has passed.

**Weighed.** To keep the deadline at half its length at least, so that a short outage still fails no order. The dose would still leave late.

**Cost.** It waits for `upgrade`. Two promises conflicted, and "a short outage fails no order" gave way: an order fails if its own end passes first, even with no outage. A task has eight bytes less for its texts.

**Test.** `TestAnOrderFailsIfItsEndPassesBeforeItsCabinetCall`, which also shows the old outcome at library 0.
