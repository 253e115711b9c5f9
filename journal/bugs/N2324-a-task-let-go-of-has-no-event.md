# N2324. A task that a restored cell let go of had a record and no event

**Found** by the simulator's followers, at seed 172978328262307, before events were released.

**Showed.** At a backup an order had failed, but not yet ended. Its hospital left, the cell was restored, and the hospital came back. A reader who began there was never told of the failure.

**Cause.** A restored cell lets go of the tasks of a tenant that has left. It filed a decided one with an end of its own making, and no event. That end was the later, so the true record was not adopted.

**Fix.** One function gives a task its end, and it tells. That alone would have made another skip: the cell fills the lost history's slots again, while the tenant's cursors live on in that history elsewhere,
so one of them could pass over the new event. An event told behind a fence now belongs to no history, and no cursor passes over it.

**Test.** `TestATaskThatARestoredSourceLetsGoOfHasItsEventWhenItsTenantReturns` fails without either half. The seed is kept, and the simulator now demands that no two events share an origin.
