# N2060. A dose left against a cancellation from before the conversion

**Found** by an independent model's [test](../test-of-format-13.md), on real processes.

**Showed.** On ecc3a521, a site with `order_id = ["ORC-2", "ORC-3"]` sent an early cancellation with only ORC-3, and got AA. After the conversion its order came with both numbers, and was dispensed.
ecc3a521 fails it as `cancelled`. FHIR did the same with `[X]` and then `[PLAC P, X]`.

**Cause.** The door read the order's other numbers for a record, and a cancellation that waits is none.

**Fix.** It reads them for such a cancellation too, and refuses the order. To fail it as `cancelled` would let a second number find an order again.
Cancellations do not make that read, since to refuse one would stop nothing.

**Cost.** One more read for each other number of an order that is dated before the conversion plus `orders.ahead`.
