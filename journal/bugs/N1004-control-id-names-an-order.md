# N1004. A site could take an order's id from MSH-10

**Found by** an independent model's reading of the manual's caveats.

**Showed.** With `order_id = ["MSH-10"]`, each resend that an interface engine has renewed is another order, and a second dose. The manual only warned of it.

**Cause.** The configuration let any field be the id.

**Fix.** A file that takes it from MSH-7, MSH-8 or MSH-10 does not load.

**Weighed.** To allow it, and know a resend by the digest of its other text. But a cancellation is a message of its own, with its own MSH-10. It would get AA and stop nothing, even from a sender that never renews an id.

**Cost.** Such a site must choose another field before it takes this build.

**Test.** `TestNoFieldThatAResendRenewsCanNameAnOrder`, which fails without the fix.
