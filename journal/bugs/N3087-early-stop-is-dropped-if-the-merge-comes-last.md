# N3087. An early stop was dropped if its patient's merge came after the terms

**Fixed.** An independent test of [the cure for shared numbers](../what-a-number-names.md) found it, on real processes. That cure had caused it.

**Showed.** A DC under the patient's new id, the NW under her old one, and the A40 came in that order. All got AA, and the prescription was active.

**Cause.** The first terms judged an early status once, by the links of that moment.

**Fix.** One that fails only by its patient is kept, and counts while the two ids are linked.

**Test.** `TestAStopThatComesFirstStopsItsPrescriptionThoughTheLinkComesLast`.
