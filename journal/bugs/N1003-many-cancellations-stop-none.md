# N1003. A message with 300 cancellations stopped none

**Found by** an independent model's second test of clients and connectors.

**Showed.** 300 DCs beside a PID-3 of 200 bytes got the one ERR which means that those that could be read were made. None was. An earlier test had left this as a lead.

**Cause.** The shared segments count once for each cancellation. They had the orders' 64 KiB, and the orders' rule of all or none.

**Fix.** Cancellations have 512 KiB. Each that fits is made, and each other has an ERR of its own. So one with an overlong name no longer defeats the rest either.

**Cost.** One message can cost eight times as much to read. Its sender pays for that beforehand, as for any other.

**Test.** `TestEachCancellationThatFitsIsMadeAndEachOtherHasItsERR`, which fails without the fix.
