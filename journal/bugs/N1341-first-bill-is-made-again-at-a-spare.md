# N1341. A first bill is made again at a blank spare

**Found by** an independent model's test of the core.

**Showed.** Billing performed the cell's first call, and died before it replied. A blank spare voided the call, and was sent it. So was a register's spare.

**Cause.** A system that has answered nothing has no quiz. Its void is then believed for any call but the dose: see [the design](../whose-void.md#a-controller-that-has-answered-nothing).

**No fix.** [B4](B4-replaced-controller-doubles-a-dose.md) shows that nothing tells this from a restart in place, which must need nobody.
To leave such doubts to a person was tried first. A register that hung from its first call and was restarted then stayed on probation, and held back every controlled dose.
For a dose the second performance is the worse harm, and for a bill or an entry the stop is.

**Test.** `testdata/known-bugs/calls/spare_at_a_first_bill_test.go` is expected to fail.

**Closed** in format 13 by [proof of a void](../proof-of-a-void.md): a bill's void needs the same proof as a dose's. `TestASpareRepeatsNoFirstCall` took the place of the reproduction.
