# N1422. Long replies get other hospitals 429 as an outage ends

**Found by** reading the fix of [N1420](N1420-long-replies-get-others-refused.md), of which it is the remainder.

**Shows** in `long_replies_after_an_outage_test.go`. 500 orders wait for a cabinet, and get 60 KB each from a formulary whose replies had been short. Once the cabinet is back they are no longer stranded, so they count in full.
Other hospitals get 429 until enough have been served. That is a few turns of the cabinet if they are for many bins.

**Not fixed.** The cell would have to remember whose excess it is, which is more state for each instance. A mark on each that was out of reach would also stick to a well one whose shim had restarted meanwhile.
To go by which tenants' orders are heavier than the mean needs no memory, but each lighter group would then get a half of its own, so the bytes would have no bound. Neither was built.
