# N969. An order erases another order's early cancellation

**Found by** an independent model's test of the last fixes. 6b4191c7 has it too, and N1010's fix mended only half of it.

**Shows.** The DCs `205|310` and `|205` get AA before their orders. `205|310` comes, and then `100|205`, whose dose leaves. If they come the other way round, both are cancelled.

**Cause.** By the code, both cancellations are kept in one entry under the id 205. The record of the order 205 replaces that entry, so the second is lost.

**Not tried.** To keep them in the name's entry, `205~n`.

**Still open.** `testdata/known-bugs/doors/order-erases-an-early-cancellation.py` shows it.
