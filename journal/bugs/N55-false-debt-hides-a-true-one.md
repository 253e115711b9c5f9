# N55. A false debt hid a true one, and two wrong machines ended a dose early

**Showed.** From reading, and then in a test. One of the only three jumps by 50 minutes. The cell stops for an hour, and the two that were down come back with a
slow third. A dose is admitted, the other two return, and the slow one jumps. The dose's day ended 50 minutes early.

**Cause.** A silent machine is expected to have counted what the cell may owe. If that debt was false, it claims too little when it returns, though it is right.
The cell then lagged without a debt, so the next two to return could claim that time as if it had just passed.

**Fix.** The cell remembers how much of a machine's expected uptime is debt, and reckons a new debt without it. Since [N68](N68-false-debt-holds-time-back.md), each trio of machines keeps its own account instead (`engine/trio.go`).

**Test.** `TestAFalseDebtDoesNotHideATrueOne`.

**Cost.** The state has a new field. After a true debt, machines that were silent could have to start afresh, until N68's fix.

**Reviewed.** A second model read it against a true debt that was paid while a machine was silent. That debt can be reckoned again, but it is paid only as far as
three wall clocks bear it out, and as a correction. Nothing was run.
