# B87. A renewed client certificate was not used

**Found by** an independent model's test of the connectors, behind nginx.

**Showed.** The file was replaced well before the old certificate's end. After that end one order failed and the next was in doubt.

**Cause.** A set of sockets loaded its files once, and then renewed its sockets with that copy for ever.

**Fix.** Each new socket has the files as they were at most 0.1 s ago, or the last good copy if one is half written. That covers `tls.ca` too.
A system in Go opens its own sockets, so it is given settings that fetch the latest certificate.

**Test.** `TestEachNewSocketPresentsTheLatestGoodCertificateAndOpensOnlyIfThatIsTaken` fails without the fix.

**Cost.** At most ten reads of the files a second for each instance, and only while it opens sockets.
