# N710. The simulator demanded service for dates that the cell had to refuse

**Showed** at seed 154679409122329, as no progress: all five probes got 422. The run's retention was 2.25 s.
Three clocks were 126 s ahead across a reboot, and stayed so for 4 s. Cancellations overtook their orders, were dated by that time, and expired. Then the clocks were mended, and the cell followed them back.

**Cause.** The check. The cell refuses every date up to the latest that a forgotten cancellation's order could have, and that was still two minutes away.
The simulator allowed for this only where an operator sets the time back. The guarantees did not name it for a step that the cell takes by itself, and now do.
With the default retention, no step of under an hour causes it.

| Option | Verdict |
| --- | --- |
| Move the forgotten date back with the step, as [N590](N590-time-set-back-delays-a-lookup.md) moves waits | The cell can't tell which time was the true one. If the step back is the error, a cancelled order that comes late is dispensed. |
| Answer 503 | Those dates stay refused, so no resend would be admitted. |
| Probe no cell whose time was set back | It would hide a cell that never serves again. |
| **After a refused probe, let the cell run until that date** | Chosen. The simulator works the date out from when its own clients were cancelling, and does not read the engine's. There are still five tries in all, and no replica is restarted. |

**Tests.** `TestACellThatForgotACancellationAndSteppedBackServesOnceItsDateHasPassed` and the seed both failed without the fix.
`TestNoRefusalIsExcusedByACancellationThatIsStillKept` bounds the excuse, and `TestClocksThatStepBackLetInNoOrderWhoseCancellationHasExpired` holds the engine to the refusal.
The first option, planted, fails that last test. An engine that refuses 2 s more than it must fails the new check in the first.

A model that had not written the change read it. The excuse needs most clocks to be wrong, a cancellation under way then, and a whole retention to pass, so no other run is judged less strictly.

## Fixed where the cell saw the step

From library 2 the dates of forgotten cancellations are [kept apart](N453-operator-did-not-wait.md#the-cell-was-at-fault-too), and each step lowers them to the latest that the true time may be.
So clocks that step forward and are mended leave no right date refused from then on. A step back that undoes nothing is itself in doubt, and lowers nothing.
`TestACancellationThatExpiredDuringAStepBarsNoRightDateOnceThatIsMended` plays both libraries.

## Still open where it believed the clocks

Take two histories. In one, three clocks are two minutes ahead across a reboot, a cancellation expires, and the clocks are mended. In the other they are right, it expires, and they wrongly step back. The logs are the same, but for a constant in every time.
An unknown order then comes, dated by the cell's time. In the first it is new, and in the second it is the cancelled one, whose id the cell has forgotten. Any rule that serves the one dispenses the other. A cancellation speaks only for a retention, so that would break no promise, but a refusal does less harm.
To remember the id for longer is to lengthen the retention, and the default is already long enough for every step that a cell takes by itself.

An operator's word does tell the two apart, so `confirm-time` ends these refusals at once.

**Tried.** [An attempt](../N710-attempt.patch) keeps such a cancellation until no step can bring its date back. The reproduction passes, and a cancelled order that comes after a step back ends `cancelled`.
But slots expire in order. Under a retention of one minute, with right clocks, one early cancellation kept the next order's record in the export for 61 minutes. Each HL7 order's second number is filed as such a cancellation is.
That breaks the retention in plain use, to mend a refusal that takes three wrong clocks, so it was not kept.

**Closed.** The cell no longer believes a gap across a reboot, so a step back that undoes one lowers the forgotten date: see [unmeasured time](../unmeasured-time.md). After a false `--passed` it still takes `confirm-time`.
