# B36. A repeated cancellation's 200 ran out with the first one's

**Found** by an independent model's test of the limits that the documents admit.

**Showed.** With a retention of 30 s, an order was dispensed 12 s after its second cancellation had got 200.

**Cause.** A repeat was answered from the stored cancellation, and changed nothing.

**Fix.** A repeat files the record again, to be kept from then on. The first one's name, reason and time stay.
To file it at every repeat would let one stuck sender fill a patient's list with superseded slots. To renew only now and then would make each 200 speak for a little less than was promised. So a renewal reaches ahead, by a thousandth of the retention and at most a minute.

**Cost.** Records that end within that minute expire up to that much late. A repeat that needs a renewal waits out a move's freeze, as a first cancellation does. It waits for library 1.

**Test.** `TestEachAnswerToACancellationSpeaksForAWholeRetention` and `TestACancellationThatIsRepeatedEachSecondTakesFewSlots`.
