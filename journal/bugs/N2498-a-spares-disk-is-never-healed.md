# N2498. The simulator does not mend the disk of a machine that is a spare

**Showed.** Seed 43864257688971266: a2 is not serving, a minute after all was healed. Its disk had turned slow, by a second a write, before it lost its name. It later got that name back, with the disk as slow as ever, and rightly said that it crawls.

**Cause.** The healing at a run's end mends only the machines that hold names.

**Fix.** A machine is mended for every name that it has held.
