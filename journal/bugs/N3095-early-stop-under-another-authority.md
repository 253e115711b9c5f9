# N3095. An early stop that named its patient by another authority stopped anybody's prescription

**Fixed.** An independent test of [the cure for shared numbers](../what-a-number-names.md) found it, on real processes. It was the rest of B152.

**Showed.** A stop for `z9^^^CLINIC` came first, and the hospital's prescription for `p1` was stopped as it arrived.

**Cause.** The two numbers could not be compared, and it was too late to refuse the stop, so it was applied.

**Fix.** Such a stop is refused while the id has nothing, so its sender is told. One that is an order's first still cancels that order, and is not kept for a prescription.

**Test.** `TestAStopThatComesFirstIsRefusedIfNoTermsMayShowWhoseItIs`.
