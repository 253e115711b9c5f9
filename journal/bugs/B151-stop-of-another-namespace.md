# B151. Cancelling a dose stopped another patient's prescription

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** The cancellation of `1001^CABINET` got AA and stopped B's `1001^CPOE` for good. A's dose left.

**Cause.** A prescription kept no namespace, and the door tried it first, in a command of its own.

**Fix.** A prescription keeps its senders' particulars, and one command weighs both it and the order. See [what a number names](../what-a-number-names.md).

**Test.** `TestAStopWithNoPatientMeansWhatHasItsNamespace`, `TestAStopMeansAPrescriptionOnlyIfItsDrugAndNamespaceFit` and `TestAmongFiveNumbersNoRefusalWritesAndNoMessageReachesAnotherPatient`.
