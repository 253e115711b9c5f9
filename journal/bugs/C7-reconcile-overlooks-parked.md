# C7. `reconcile` overlooked the orders that wait for billing

**Showed.** `reconcile-overlooks-unbilled-orders.py`. A dose left twice while billing was down, and `reconcile` raised no incident.

**Cause.** The cell listed the tasks in flight and those that had ended. A parked task is neither.

**Fix.** `/v1/attempts` lists parked tasks too, 1,024 to a page (`record/listing.go`). Each such page also has the tasks that are back in flight at that moment, and the records are read
afterwards, up to the last page's newest slot. So a task that is resumed, parked again or ends between two pages is in one of them.

**Test.** `TestReconcileSeesEveryParkedOrderThoughSomeAreResumedAndEndBetweenItsPages`.

**Cost.** `reconcile` reads the parked orders too. The route has a parameter `parked`.

**Reviewed.** A second model followed, by reading, a task that is resumed, parked again, ended or moved between any two pages, and found none that is missed.
