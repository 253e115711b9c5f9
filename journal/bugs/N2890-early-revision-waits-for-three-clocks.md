# N2890. A revision that is dated too far ahead waits for three clocks

**Fixed.** Seed 60083446297375 with `--prescribing`. It was the simulator's fault, and no answer was wrong.

**Showed.** With only three replicas mended, a prescription's change got 503 for a minute. It was dated 70 minutes ahead, and two of the three clocks were 71 minutes fast.
A final refusal takes three clocks that say so. The simulator allowed for that in orders, and not in revisions.

**Fix.** Both now have the same narrow exception: the date is truly too early, a mended replica's clock denies that, and others are still broken. The refusal is demanded once all are mended.
