# N2320. An event from a lost history was skipped after a move

**Found** by the simulator's followers, in seed 7710114 of the first 300, before events were released.

**Showed.** An unfinished move copied a rejected order to another cell. Its own cell was then restored and forgot it. A later move brought the hospital to the copy, and a reader who came along was never told of that order.

**Cause.** A cursor passes over a copy whose stay and slot it has seen. The restored cell had filled the same slots of the same stay again, with other events.

**Fix.** An origin names its history too, and is compared only within that. So the first move after a restore repeats the events from before it.
