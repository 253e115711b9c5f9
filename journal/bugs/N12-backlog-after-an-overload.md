# N12. The backlog that an overload left behind often outlasted two seconds

**Showed.** `TestAnOverloadedCellServesItsCapacityAndIsSoonNormal` failed once ticks had grown by a few bytes. Its one seed had been lucky: of 14 seeds, 2 failed
before that change and 3 after it.

**Cause.** In an overload every replica's window stays at its floor. Five windows of 128 keep some 6,000 orders in flight, which take just about the two seconds to clear.

**Fix.** Late commits may shrink the window to 96. Of 10 seeds none then failed, and the slowest order to end between one and two seconds after the overload took 1.3 to 1.6 s, where it had taken 1.2 to 2.1 s.

**Test.** That test, unchanged.

**Cost.** None in the simulator, where the cell serves as many as before. It was not measured on real processes.

**Reviewed.** A second model checked that the test is unchanged, and read each use of the window. It grows back from 96 as it did from 128, and slow disks
still widen it by the old measure. Nothing was run.
