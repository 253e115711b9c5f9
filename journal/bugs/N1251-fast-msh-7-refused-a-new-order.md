# N1251. After a restore, a fast MSH-7 got a rightly dated new order refused

**Found** by an independent model's test of the fixes to names and cancellations. It came with an attempt at [N885](N885-cancelled-order-dated-ahead.md), and no release has it.

**Showed.** An interface engine stamps MSH-7 four minutes fast, and ORC-9 is right. An order that is written 3 s after `unfence` gets AE `too_old`.

**Cause.** The cell took MSH-7's lead off ORC-9, though two machines may have written them.

**Fix.** The date alone counts, so an order that is dated after `unfence` is served.

**Weighed.** To take the lead off only a date that is itself ahead. Two clocks that are fast by different amounts would still get a new order refused, and a resend that comes after its date would still leave.

**Cost.** N885 is as open as it was.

**Test.** `TestAnOrderDatedAfterTheFenceIsServedWhateverClockStampedItsMessage` fails without it.
