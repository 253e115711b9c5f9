# N968. A cancellation stops at a held order, and the one that was placed anew leaves

**Found by** an independent model's test of the last fixes. 6b4191c7 has it too.

**Shows.** `P5|F5` is held, and placed anew as `|F5`. A DC of `P5|F5` names both, and gets AA. `F5` is then dispensed. So it goes if the new order gains a number instead.

**Cause.** By the code, `Service.Withdraw` goes on to the namesakes only if it met no order. Here it meets the first, which has failed.

**Fix.** An order that is admitted while a namesake is held, or has ended with no dose, is noted as that one's *successor* if it is the same order. Unless the first was rejected [and may be overridden](N1583-cancellation-stops-at-an-empty-bin.md), the same patient and drug are enough. A cancellation that names both stops both: see [which orders a cancellation means](../what-a-cancellation-means.md).

**Not taken.** To go on whenever the order that was met has ended. A repeated DC would then cancel an honest next dose that carries this id as another number.

**Wrong guess.** At first any later namesake was a successor. An independent model's test showed the cancellation of a rejected order stop the other drug that replaced it.
A message that does not match the successor still misses it: that is [N1306](N1306-second-number-is-too-little.md).

**Cost.** It waits for `upgrade`. Each successor takes a slot. A late copy of the hold stops the new order too, as a second hold must, and its sender is told so.

**Test.** `TestAWithdrawalStopsItsDoseAndNoOtherInAnyInterleaving`, three rows of `TestAnOrderIsOneUnderEachOfItsNumbers`, and `TestASuccessorMovesWithItsHospital`. The reproduction passed on real processes.
