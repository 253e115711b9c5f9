# N968. A cancellation stops at a held order, and the one that was placed anew leaves

**Found by** an independent model's test of the last fixes. 6b4191c7 has it too.

**Shows.** `P5|F5` is held, and placed anew as `|F5`. A DC of `P5|F5` names both, and gets AA. `F5` is then dispensed. So it goes if the new order gains a number instead.

**Cause.** By the code, `Service.Withdraw` goes on to the namesakes only if it met no order. Here it meets the first, which has failed.

**Weighed, and not built.** To go on whenever the order that was met has ended. That would also cancel an honest next dose that carries this id as another number.
The rule needs to know that the first was held or failed, even after a repeated DC.

**Still open.** `testdata/known-bugs/doors/cancellation-stops-at-a-held-order.py` shows it.
