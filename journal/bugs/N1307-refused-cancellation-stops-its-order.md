# N1307. An early cancellation is refused, and yet stops its order

**Found** by an independent model's test of the fixes at the doors.

**Showed.** One sender has an order with the filler's number F. Another cancels its own order, which also has F, before that has come. It gets AE `other_order`. Its order then comes, and fails as cancelled.

**Cause.** The fix of [N1301](N1301-contradicted-cancellation-gets-aa.md) refused a cancellation that contradicts an order with one of its numbers. It did so by a read, after the log had stored the cancellation under its own id.
So the answer and the log could differ. A refused cancellation also took its id from other orders. And one that had got AA was refused when it was sent again, if such an order had come between.

**Fix.** The engine refuses it before it stores anything, as it does one whose own id is another's order (`Engine.OnlyContradicts`). One that is stored has been accepted, and so is its repeat.

**Weighed.** As it arrives, this cancellation looks just like one that was meant for the first sender's order, so no answer is right for both.

| Option | Why not, or why |
| --- | --- |
| AA, and keep it. | That was N1301: the other order's dose leaves after an AA. |
| Refuse it and keep it. | That was this bug. It was first left so, since the dose is rightly stopped. But a refusal is promised to stop nothing. |
| AR until its own order comes. | For one that was meant for the other order none ever comes, and its sender's queue would stand. |
| A read before it is stored. | That works at every library. But it delays each cancellation, and fails while its hospital is being moved. |
| **Refuse it and keep nothing.** | Chosen. Each answer is true. |

**Cost.** The honest early cancellation in such a collision no longer stops its order. Its sender is told that nothing was cancelled, and must send it again after the order.
The fix waits for `unidose upgrade`, since it changes what the engine decides. Until then such a cancellation is refused and kept.

**Test.** `TestAnEarlyCancellationStopsItsOrderJustIfItWasAccepted`. On real processes the first case now gets `other_order`, and its order dispenses.
