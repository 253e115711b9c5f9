# O8. In the Go client, one hot bin starved its hospital's other bins

**Showed.** `hot-bin-starves-its-hospital-in-client.py`. After a pause of 8 s, 26 of a hospital's 150 orders for other bins took over 25 s, and the slowest 62 s.

**Cause.** All of a hospital's resends stood in one line, and the hot bin's refusals used up the budget that moves it.

**Fix.** `lane_full` shows that the cell has room. The turn that met it is refunded, and that order's next resend is paid from a budget of its own. The slowest now takes 9 s, as another hospital's does.

**Test.** `TestAFullLanesResendsTakeNothingFromTheBudgetOfOtherLanes`.

**Cost.** A client may make twice as many extra attempts as before, if it meets both a full lane and an overload.

**Reviewed.** A second model read both budgets, ran no further case, and found nothing.
