# N3501. A prescription counts a removal that the audit does not

**Open.** The simulator found it, with seed 155539412596262 of the ward's sweep.

**Shows** as a prescription with one dose, where the audit has none. That resembles [N3311](N3311-a-later-link-brings-back-an-early-removal.md). It has not been traced, so the audit may be the one that is wrong.
