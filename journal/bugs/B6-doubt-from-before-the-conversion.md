# B6. Any successor voided a doubt from before the disks' conversion

**Found by** an independent model's test of upgrades.

**Showed.** Under format 7 or 11, a controller released a dose and died. The deployment was converted, and then given the successor's address. The dose left again.

**Cause.** Those formats kept no address, so the first that opened an epoch was taken for the one that all earlier calls had gone to.

**Fix.** The conversion gives each system an unknown address, and the last call that the system itself answered. So whatever opens the next epoch is quizzed.
That is all in the state, and so needs no raise: a converted cell is at library 0. Replies that a person gave, and records from other cells, are passed over.

**Not chosen.** To take every address for a stranger's would leave each doubt across an upgrade to a person. The configuration's address may differ between the five replicas, or be edited already.

**Cost.** All five disks must be converted by one build. A system with no answered call among the records leaves its doubts to a person.
A cell that an earlier build has converted, and whose controller has been down ever since, is protected only once it is raised.

**Test.** `TestAConvertedSystemIsKnownByTheLastCallThatItAnsweredItself`.
