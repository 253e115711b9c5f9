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

**Built, and not kept.** In a message for several hospitals, `wrong_cell` was made final: a cell placed its own orders, and gave AE with an ERR for each of the other cell's.
On real processes cell a dispensed the first order and refused the second. The same message then went to cell b, as its ERR advised. That dispensed the second, and gave a final refusal of the first, whose dose had left.
A sender that orders a refused dose anew would double it. To refuse the whole message fails in the same way, if it was placed before one of its hospitals moved.

**Why a cell alone can't do better.** Cell b's state is the same whether or not cell a has had the message. AA is false in one case and AE in the other, so only AR is true in both.
A final answer needs one cell to place orders at another in the sender's name. Replicas have no link to other cells, and a client certificate can't be passed on. That would be a new feature, with a new kind of trust.
