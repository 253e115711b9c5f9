# N943. An error with an empty `ref` passed for a register entry and a bill

**Found by** an independent model's test of the clients and connectors.

**Showed.** A register answered `{"ref": "", "error": "database unavailable"}`. Five of five controlled orders were `dispensed` with no entry, over `lines`, `http` and MLLP.

**Cause.** A receipt needed a `ref`, and any text would do.

**Fix.** The shim takes such a reply for a bad one, unless it has an `entry`. The check could not go in the reply's type, since old and new builds must find the same replies in a log good.
Nor could the library make it for every application: another's may rightly have an empty `ref` when it declines. So it is the pharmacy's `App.Screen`, which `try` asks too. A line of an action log is not screened, since it is itself the proof.

**Test.** `TestAnErrorNeverReachesTheCellAsAReceipt` fails without the pharmacy's `Screen`.

**Cost.** A billing system whose every `ref` is empty now leaves its bills in doubt. The shim makes one more pass over each receipt.
