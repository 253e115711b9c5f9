# N2002. An amount per item of `2.500` was read as two and a half

**Found** by an independent model's [test](../test-of-outside-systems.md). `5.000` was refused as a European label's thousands, but heparins are also labelled `2.500`, `7.500` and `12.500`.

**Fix.** Three places that end in a zero are refused, since no decimal needs that zero. `3.125` is a real strength in mg, and stays.

**Test.** `pharmacy/intake/peritem_test.go`.
