# N9. A text that told of a dose twice was read as one dose

**Showed.** `1 tablet now~1 tablet now` released one tablet, and so did two such FHIR notes. They may be two doses.

**Cause.** A second repetition was refused only if its words differed.

**Fix.** Only one repetition of a field may tell of a dose. The pharmacist's TQ1 may still restate the prescriber's.

**Test.** `TestNeitherADecimalCommaNorARepetitionGetsATextPast` and `TestRepetitionsMayNotEachTellOfADose`.

**Cost.** A sender that puts the same dose in two NTE segments is refused, unless its vocabulary sets `ignore_notes`.

**Reviewed.** A second model read which repetitions may tell of a dose, ran no further case, and found nothing.
