# N866. A cancellation that had gained a number got AA or 200, and the dose left

**Showed.** An order waited under a lone identifier, or under ORC-3. Its cancellation had the placer's number too, and was stored under that as one that had overtaken its order.

**Found by** an independent model's test of the doors' fixes. 3db4aa1d has it too.

**Cause.** Only orders had aliases.

**Fix.** A `Withdrawal` has them too, at both doors. It is still stored under its own id. If that has no order, and an alias has one that it does not contradict, whose dose has left or may leave, it gets `other_order` or 422 and is told to use that number alone.

**Weighed.** To stop the alias's order. But the cancellation may have overtaken a next dose that carries the first one's id, and would then lose a dose that is wanted. To refuse it before it is stored would let that next dose leave.

**Cost.** Up to 17 reads for a cancellation that has aliases. Only its first 16 are read, since no new order may have more. The sender must cancel again, and a next dose's early cancellation is refused although it holds.

**Test.** `TestACancellationThatGainedANumberIsNotToldThatItsOrderStopped` fails without it.

**Later.** The refusal was honest, but the dose still left. Such a cancellation now stops the order: see [the names of an order](../names-of-an-order.md). The test is now `TestACancellationThatGainedANumberStopsItsOrder`.
