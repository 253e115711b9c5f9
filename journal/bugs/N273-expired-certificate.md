# N273. An expired certificate orders doses

**Showed.** On real processes, `token issue --certificate-file` took a certificate that had expired the day before, and an HL7 order under it was dispensed.

**Cause.** A certificate is pinned by its digest, and [that design](../tokens.md#client-certificates) took the token's `--expires` to replace its dates. The documents said so. But the default is never,
and a hospital that hands over a certificate for a year means a year.

**Options.**

- Set the token's expiry from the certificate when it is issued. The log then enforces it, and `token list` shows it. But a cell keeps only the digest, so the tokens that are already stored could not be given a date.
- Refuse it in the TLS handshake. A connection outlives its handshake, one machine's clock would decide, and the sender would get no ACK that says why.
- Hold each message against the certificate's dates, by the cell's time, as a token's expiry is. That covers stored tokens and open connections.

**Fix.** The first and the last. The start of its validity counts too, with the 30 s of leeway that a JWT gets, since the cell's time is always a little behind. `token issue` refuses a certificate that has expired.

**Test.** `TestACertificateIsGoodOnlyBetweenItsDates` and `TestATokenEndsNoLaterThanItsCertificate`.

**Cost.** Two comparisons for each message. A sender whose certificate has already expired stops at the upgrade, which the changelog says.

**Second review.** On real processes a second model tried a certificate that had expired, one not yet valid, one that ends in 9999, and one that expired under an open connection. Only valid ones ordered, and the open connection was closed. The test fails without the check of the end. Nothing was found.
