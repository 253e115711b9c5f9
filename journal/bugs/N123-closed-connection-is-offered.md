# N123. The Go client sent requests to a frozen replica's closed connections

**Showed.** `TestAFrozenReplicaIsLeftUntilItAnswersAgain` failed once on a busy machine, and then in about one run of five with 60 copies on two cores. Each request lost one attempt, at once.

**Cause.** A link keeps its last connection while it dials again, which takes 2 s at a frozen replica. net/http calls a closed connection available if it has never had a request.

**Fix.** A connection notes that it has ended before it is closed, and is not offered after that.

**Test.** `TestAConnectionThatWasGivenUpBeforeItsFirstRequestIsNotOffered` failed 20 times of 20 without the fix. The first test then passed 300 times of 300 on those two cores.

**Cost.** None.

**Reviewed.** A second model read the change and found no fault in it, but played no case of their own.
A third had the replica close a connection before its first request, 60 times: while it was watched, just before, and well before. It was never offered afterwards.
