# N3096. A patient's other number was not kept if only a change gave it

**Fixed.** An independent test of [the cure for shared numbers](../what-a-number-names.md) found it, on real processes. That cure had caused it.

**Showed.** A stop that had only the enterprise number which an XO had given was refused.

**Cause.** A prescription kept one message's particulars for each door.

**Fix.** It keeps those of up to eight.

**Test.** `TestALaterSenderAddsItsPatientsNumbersAndTakesOverNoNamespace`.
