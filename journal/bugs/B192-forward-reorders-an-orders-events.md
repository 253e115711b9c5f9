# B192. `forward` reorders one order's events

**Fixed.** An independent test of a0470668 found it. After two seconds of AR, the EHR's last word on a released override was the rejection before it.

**Cause.** A refused event was set aside, and its order's later events passed it.

**Fix.** An event whose order has one set aside is set aside behind it. We first made AR an outage instead, and took that back: some receivers answer AR to a message that they will never take, which would then stop every order's events.

**Test.** `TestOneTasksEventsKeepTheirOrderWhateverIsRefused`.
