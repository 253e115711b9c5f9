# N223. An HL7 message with orders of two cells never placed its second order

**Showed.** A site read the hospital from each order. Cell a dispensed the first, and sent the second to cell b. Cell b sent the first to cell a, and held the second back
behind it. So each named the other for ever.

**Found by** the model that tested the doors.

**Cause.** An order that may not have been admitted holds back those after it, to keep their order. That was also done for another cell's order, which no resend gets past.

**Fix.** Such an order holds back only its own hospital's. Its ERR tells the sender of a message for several hospitals to split it.

**Test.** `TestAnotherCellsOrderHoldsBackOnlyThoseOfItsOwnHospital`. On real processes both orders now dispense, once each.

**Still open:** the message never gets a final answer until it is split. `message_for_two_cells_test.go` shows it.

**Cost.** Until it is split, such a message still gets AR from both cells. Neither can give more: AA would say that the other cell's order has dispensed, and AE that it
has not, and a cell knows neither.

**Reviewed.** A second model reran the first case on real processes, and saw the test fail with the fix taken out. Then, three times, 100 messages of five
orders each, for five hospitals, went to two cells in turn while about 100 commands moved those hospitals at random. Each of the 500 doses left once, and no
order without an ERR lacked its dose. In the run that checked it, each hospital's orders were admitted in the message's order. Enhanced mode was only read.
Nothing was found.
