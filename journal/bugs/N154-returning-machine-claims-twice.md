# N154. A machine that returned claimed again, as play, time that the cell owed

**Showed.** In the simulator, set to draw mostly faults of time, at one seed of 1,013: "cell a takes a task to be 507ms older than it is". It could fail CI by chance.

**Cause.** A slow machine among the only three held the cell back by 460 ms. Of that, 200 ms is the play that each machine may keep, and the rest is a debt, which a silent machine must not claim when it returns.
But its account was cleared in the tick of its return, and what had been owed filled its play again. So the time regained nearly the whole lag in two steps, with no correction, and aged the tasks from meanwhile.

**Fix.** What a machine was owed is taken off its claim before its account is cleared (`expectUptimes` in engine/uptime.go). That never puts it in arrears, since the debt may be false ([N68](N68-false-debt-holds-time-back.md)).

**Test.** `TestMachinesThatReturnRegainNoMoreOfALagThanOnePlay`. That seed passes too.

**Cost.** The cell stays up to 200 ms further behind, until the slew or a correction has made that up.

**Reviewed.** A second model read it beside N153's change to the same lines, and found nothing. It only takes from a claim, and never past the cell's time.
