# B66. A feed that goroutines shared panicked, or waited for ever

**Found by** an independent model's test of the Go client.

**Showed.** Four goroutines that each added and waited got `panic: sync: WaitGroup is reused`. Beside a steady sender, `Wait` never returned.

**Cause.** One `WaitGroup` counted all tasks, also those added after a `Wait` began.

**Fix.** Each `Wait` begins a new generation, with a `WaitGroup` of its own, and is itself counted in that. So it waits for every earlier generation and no later one. An `Add` that a `Wait` has overtaken flushes its own line.

**Cost.** One more short lock for each `Add`.

**Test.** `TestGoroutinesThatShareAFeedEachWaitForTheirOwnTasks` and `TestWaitReturnsThoughLaterTasksKeepTheFeedBusy`.
