# B101. A compressed response was a doubt

**Found by** an independent model's test of what the code assumes of other software.

**Showed.** A vendor that compresses unless it is told not to released a dose with a 201, and the order was in doubt.

**Cause.** The shim sent no `Accept-Encoding`, which allows any coding, and a mapping was forbidden to set one.

**Fix.** `rest` and `http` ask for `identity`. They also read `gzip`, up to the bound of any response, since a gateway may compress regardless.

**Test.** `TestAResponseIsAskedForPlainAndReadThoughItIsCompressed` fails without the fix.

**Cost.** A redelivery across the upgrade has one more header. Its method, path, body and key are the same, which is what vendors are promised.
