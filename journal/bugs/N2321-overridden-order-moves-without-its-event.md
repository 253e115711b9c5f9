# N2321. An overridden order moved without its event

**Found** by the simulator's followers, in seed 7710267 and five of the next 300, before events were released.

**Showed.** A reader that was behind when its hospital moved was never told of a rejection that had been overridden.

**Cause.** A move told again of each record that it adopted. But to file an override also files its first, so that one's own copy was not adopted.

**Fix.** The rule is where records are filed: any that the cell did not have is told of, whatever brought it.
