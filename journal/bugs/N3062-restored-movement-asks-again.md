# N3062. A restored movement asked the formulary a second time

**Found** by an independent test of this round's fixes. a0470668 has it too.

**Showed** when a backup had a movement that waited for the formulary, and that owed neither a bill nor an entry. After `unfence` its record had another reply.

**Cause** A replay passed over tasks that had changed nothing outside. An order then fails, but a movement can't, so it made its call again.

**Fix** An unfinished movement is shown the harmless replies that it lacks.

**Test** `TestAMovementThatOnlyAskedTheFormularyDoesNotAskAgain`.
