# N128. The checker stopped sending an order once its rival had been refused

**Showed.** `foreign-unfence` broke `finishes` at 917abaa, with the seed 140227: one order never ended. It was admitted just before the cell was killed, and had called only the formulary.
The restore forgot it. None of its sendings got an answer but the last, which got 503 while the cell was fenced. It was neither sent nor read after the fence had been lifted.

**Cause.** The checker's own error. Its ward ends a run by sending each order that has had no final answer until it has one, and it noted final answers by id.
A rival with the same id and another quantity had got 422, so the order passed for ended. The cell did as the runbook says: a forgotten order that never called the cabinet is new if it is sent again.
The ward had 22 other unfinished orders that had called the formulary and not the cabinet in the lost time, and all of them ended.

**Fix.** The ward notes a final answer for the whole order that got it (`BusyWard` in outsider/storm/ward.py). No rule has changed, and every order that it was sure to read back before, it still is.

**Test.** `outsider/storm/test_ward.py`, which fails without the change. The old record is still judged broken, since it lacks that sending.

**Replayed.** At 275780e, `foreign-unfence` with that seed held, with 15,927 orders. Three tries before that were starved: one gave no verdict, and two broke rules of time. See [N143](N143-check-on-stolen-cores.md).

**Cost.** None.

**Reviewed.** A second model read the two lines. An order that now counts as ended did so before too, so no fewer orders are sent again and read back. No rule changed.
