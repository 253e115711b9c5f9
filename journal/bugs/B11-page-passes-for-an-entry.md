# B11. A web page passed for a register entry

**Found by** an independent model's test of the connectors.

**Showed.** With `ref = "{call}"`, a gateway's maintenance page with status 200 got 10 of 10 controlled orders acknowledged, with no entry in the register.

**Cause.** A reply's row looked at the body only if it had a pointer or a `when`. The same held for billing, and for a formulary's bare 404.

**Fix.** Such a row needs JSON, no body, or the status in words. The last is for servers that answer a bare `OK`: it says no more than the status does.
To go by `Content-Type` was weighed, but "Down for maintenance" is `text/plain` too. JSON that reports an error is [B67](B67-error-becomes-a-release.md).

**Test.** `TestAReplyThatReadsNothingIsNotMadeOfAPageOrAnError` fails without the fix.

**Cost.** A vendor that answers other plain text, against "Bodies are JSON", now leaves its calls in doubt. A gateway's empty 200 still can't be told from the vendor's.
