# N60. A body of very many parts is read unpaid if its sender hangs up

**Showed.** In the review of [N14](N14-many-parts-unpaid.md). A FHIR body of 21,000 notes waited 800 ms at the throttle. With its connection closed meanwhile, it was read after 20 ms.
From reading, an HTTP/2 client can bring that about by hanging up. It was not played against a real port.

**Cause.** `Prepay` returns when the connection ends, and the door goes on to read the message.

**Fix.** None has been tried. `Prepay` should say that the connection has ended, and each door should then drop the message.

**Test.** `hang_up_before_paying_test.go`, which is expected to fail.

**Cost.** None.

**Still open:** all of it. It needs a good token, and takes only processor time.
