# B80. An HTTP/2 client with no good token was never answered

**Found by** an independent model's test of the JSON door.

**Showed.** With default windows, 2 or 3 of 25 requests for the console's files were answered.

**Cause.** A stranger with eight streams open was not read. Its answers waited for a `WINDOW_UPDATE`, which lay unread behind its further requests.

**Fix.** While those are held back, the connection is read ahead by up to 256 KiB, which count against the strangers' bytes. Updates for the connection, and for streams that have been opened, are passed to the server first.

**Weighed, or tried and dropped.** The first fix read on slowly after a quarter of a second. The case held, but four connections that take no answers then had 2,455 goroutines, and `TestNoFloodKeepsAnHonestClientOut` failed. A `GOAWAY` would leave the open streams as stuck as before.

**Cost.** A goroutine for each stranger that is held back.

**Test.** `TestAStrangerWhoseAnswersWaitForItsWindowIsAnswered`.
