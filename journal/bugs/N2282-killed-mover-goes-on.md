# N2282. The simulator's killed movers went on

**Found** while writing a scenario for the planted bug "a copy resumes from a slot of a lost history", which only seed 7,844 of 10,000 caught.

**Cause.** A mover that was killed while it waited came back to life with its next answer. So no move around a restore was interrupted as the simulator meant it to be.

**Fix.** It stays dead. `TestAMoveFromARestoredCellGoesOnFromNoCopyOfTheLostHistory` now catches the planted bug in both its forms: a resumed move leaves records behind, and a fresh move's pages pass for late ones.
