# N571. HL7 said that no dose would be released, after an override had released it

**Showed.** On real processes. An order was rejected for `dose_limit`, and its override was dispensed. The order's resend was told `no dose was or will be released`,
and its cancellation that the dose was released. A reader of the first might order it anew.

**Cause.** The sentence is older than overrides.

**Fix.** For a reason that can be overridden, it ends with `except by a pharmacist's override`. That is true before the override too, and a resend still gets the same answer each time.

**Test.** `TestARejectionDoesNotDenyTheDoseOfItsOverride`.
