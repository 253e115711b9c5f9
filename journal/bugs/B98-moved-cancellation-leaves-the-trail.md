# B98. A patient's trail lacked an early cancellation after a move

**Found by** an independent model's check of clients' histories under moves.

**Showed.** A cancellation came before its order, and the hospital moved in between. The patient's trail had the order and no cancellation.

**Cause.** Such an event names an id and no patient. A cell linked it to a patient only through its own orders, and the old cell never had this one. Refusals that name only an id were lost in the same way.

**Fix.** `GET /v1/trail` takes `ids`. Once every cell has said which of the patient's orders it has, the command asks each about those that it lacks. So each event still comes from one cell, and once.

**Weighed.** To make the entry from the signature in the record needs no second request. But that has no door or cell, does nothing for refusals, and must then be told from the true entry.

**Cost.** With several cells, one more request to a cell for each 128 orders that it lacks, and each is itself a read in the trail. A replica of the last release refuses `ids`, so the new command then says that its cell's trail is missing.

**Test.** `TestAPatientsTrailHasWhatNamedAnOrderInACellThatNeverHadIt`.
