# K3. A restore forgot a course's doses at a cabinet that is not told the prescription

**Found** as a known issue, and shown on real processes by an independent test of a0470668.

**Showed** with any REST mapping that lacks `{prescription}`. After a restore a lost dose counted toward neither `max_doses` nor `too_soon`, and a second left.

**Cause** The rebuilt order had no prescription, since the vendor's log can't have one.

**Fix** `unfence` tells the rules which fields the mapping leaves out. Such a dose is kept by patient and drug, and counts toward each prescription that began before it. Refusing prescribed orders at such a cabinet would have stopped sites that work today.

**Cost** Each prescribed order claims one more key, which only a prescription that spans a restore reads. That was not timed. A lost dose that had no prescription counts too, and stays counted if it is returned.

**Left** A dose under another of the patient's linked ids is not counted, nor one from before the retention. The mapping is read as it is at `unfence`.

**Test** `TestALostDoseCountsTowardItsCourseThoughTheCabinetIsNeverToldAPrescription`.
