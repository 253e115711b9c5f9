# N60. A body of very many parts was read unpaid if its sender hung up

**Showed.** In the review of [N14](N14-many-parts-unpaid.md). A FHIR body of 21,000 notes waited 800 ms at the throttle. With its connection closed meanwhile, it was read after 20 ms.
From reading, an HTTP/2 client can bring that about by hanging up. It was not played against a real port.

**Cause.** `Prepay` returned when the connection ended, and the door went on to read the message.

**Fix.** `Prepay` says that the connection has ended, and both doors then drop the message.

**Test.** `TestABodyOfVeryManyPartsIsDroppedIfItsSenderHangsUpBeforeItHasPaid`, and `TestAMessageOfVeryManyPartsIsDroppedIfItsConnectionEndsBeforeItHasPaid` for HL7.

**Cost.** `once.Prepay` returns an error.

**Reviewed.** A second model read both doors' paths, and found nothing. The test that took the known bug's place wants 503 outright, which is stricter.
