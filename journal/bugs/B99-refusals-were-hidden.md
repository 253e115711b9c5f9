# B99. One hospital's sender could hide another's refusals, and some were never listed

**Found by** an independent model's test of tokens.

**Showed.** After 2,100 refusals under wrong hospital ids, no further hospital got a list. Twenty that named another hospital pushed out its own. A stream's line of 70 kB and a malformed override were in no hospital's list.

**Cause.** The lists were keyed by the metric's label, which overflows into one, and a sender could fill the list of any hospital that it named. A long line was never parsed, and the override's route was not marked as one that sends.

**Fix.** The lists are kept by sender and hospital, and the sender with most loses its stalest. Refusals of a token that is not for the hospital are listed beside its own 20, and may take only a quarter of the metric's labels. A long line is named by its first 65 KiB.

**Weighed, or tried and dropped.** To drop the foreign ones is simpler. But a feed with the wrong token is just what that hospital's pharmacist needs to see.

**Cost.** A hospital's list may have 40 from each replica. A long line whose names come after its body is still listed under no hospital.

**Test.** `TestNoSenderHidesAnothersRefusals` and `TestALongLineAndABadOverrideAreAmongTheirHospitalsRefusals`.
