# N3084. A stop that repeated the drug which the prescriber asked for was refused

**Fixed.** An independent test of [the cure for shared numbers](../what-a-number-names.md) found it, on real processes. That cure had caused it.

**Showed.** An order had a brand in RXO and the pharmacy's substitute in RXE. The prescriber's DC had only the RXO, was refused as another drug's, and doses went on.

**Cause.** A stop's drug was now compared, and an order kept only the drug that was given.

**Fix.** An order or a prescription keeps the drug in its RXO too. A stop that has only an RXO contradicts nothing unless one was kept.

**Test.** `TestAStopMayNameOnlyTheDrugThatThePrescriberAskedFor`.
