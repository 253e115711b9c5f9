# N874. After a change of naming, a refused order's cancellation stops an older order

**Found** by an independent model's test of the last fixes.

**Showed.** Order 1002 waited, named by ORC-2. The site changed to ORC-3. The same patient's next order had 1002 there, and was refused as taken. Its cancellation stopped the first.

**Cause.** `renameIfPlaced` asks which naming placed a record only if the former name has one too.

**Fix.** None yet: it is open. A cancellation should be refused if its present name leads to a record that a former naming placed, and that this message would not have named so.

**Cost.** None so far.

**Test.** `cancellation-meets-an-older-name.py` is expected to fail.
